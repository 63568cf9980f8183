package dev.shardlog.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Spaces the rounds of the write path. A round costs each broker and witness a message, a wake-up and a sync, however little it holds.
 * So while requests crowd each other, writers begin rounds only on a beat. That goes by the wall clock, so that all send together, and
 * those who sync serve them as one {@link Burst}. A wrong clock costs only that sharing. A caller that waits for each answer
 * never makes a crowd. Busy clients send just before the beat. While answers are slow anyway, every other beat is left out. See
 * journal/beat.md.
 */
public final class Beat {
    private static final long PERIOD_MICROS = 4000;

    /** With fewer requests in a period, waiting would save little. */
    private static final int CROWD = 3;

    private static final long CROWDED_GAP_NS = 1000 * PERIOD_MICROS / CROWD;
    private static final long LONGEST_GAP_NS = 4 * CROWDED_GAP_NS;

    /** About so many requests make the mean gap. */
    private static final int MEMORY = 16;

    /** Beside answers that take this long, a beat of twice the period adds a sixth on average, and it halves the cost of rounds. */
    private static final long SLOW_ANSWER_NS = 3 * 1000 * PERIOD_MICROS;

    /** A client sends this part of a period early, which leaves its writers time to take the entries in. */
    private static final int LEAD_PARTS = 4;

    private final Loop loop;
    private CompletableFuture<?> lastAnswer = Done.now();
    private long arrivedNs;
    private long meanGapNs = LONGEST_GAP_NS;
    private long meanAnswerNs;
    private boolean wasAlone;
    private boolean isLone;
    private boolean isTiming;

    public Beat(Loop loop) {
        this.loop = loop;
        this.arrivedNs = loop.nowNs();
    }

    /**
     * Takes the answer that a request is going to get, and returns it.
     *
     * @param callers about how many it speaks for
     */
    public <T> CompletableFuture<T> count(int callers, CompletableFuture<T> answer) {
        long nowNs = loop.nowNs();
        // The first of a beat's requests finds the one before it answered too.
        isLone = wasAlone && lastAnswer.isDone();
        wasAlone = lastAnswer.isDone();
        long gapNs = isLone ? LONGEST_GAP_NS : (nowNs - arrivedNs) / Math.min(callers, CROWD);
        meanGapNs += (Math.min(gapNs, LONGEST_GAP_NS) - meanGapNs) / MEMORY;
        arrivedNs = nowNs;
        lastAnswer = answer;
        time(answer);
        return answer;
    }

    /** Times one request at a time, from the beat that it leaves on. */
    private void time(CompletableFuture<?> answer) {
        if (!isTiming) {
            isTiming = true;
            long leavesNs = loop.nowNs() + untilNext().toNanos();
            loop.after(answer, () -> {
                isTiming = false;
                // One stall says little about the rounds after it.
                meanAnswerNs += (Math.clamp(loop.nowNs() - leavesNs, 0, 2 * SLOW_ANSWER_NS) - meanAnswerNs) / MEMORY;
            });
        }
    }

    /** How long a writer's round should wait. */
    public Duration untilNext() {
        return until(0);
    }

    /** How long a client's entries should wait. */
    public Duration untilJustBeforeNext() {
        return until(periodMicros() / LEAD_PARTS);
    }

    private Duration until(long leadMicros) {
        long periodMicros = periodMicros();
        return isCrowded()
                ? Duration.ofNanos(1000 * (periodMicros - Math.floorMod(loop.wallMicros() + leadMicros, periodMicros)))
                : Duration.ZERO;
    }

    private long periodMicros() {
        return meanAnswerNs > SLOW_ANSWER_NS ? 2 * PERIOD_MICROS : PERIOD_MICROS;
    }

    public boolean isCrowded() {
        return !isLone && meanGapNs < CROWDED_GAP_NS;
    }
}
