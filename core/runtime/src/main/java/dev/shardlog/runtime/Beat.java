package dev.shardlog.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Spaces the rounds of the write path. A round costs each broker and witness a message, a wake-up and a sync, however little it holds.
 * So while requests crowd each other, writers begin rounds only on a beat. That goes by the wall clock, so that all send together, and
 * those who sync wait a moment to serve them together. A wrong clock costs only that sharing. A caller that waits for each answer
 * never makes a crowd. See journal/beat.md.
 */
public final class Beat {
    private static final long PERIOD_MICROS = 4000;

    /** About how far apart the messages of one beat arrive. */
    private static final Duration SPREAD = Duration.ofNanos(400_000);

    /** With fewer requests in a period, waiting would save little. */
    private static final int CROWD = 3;

    private static final long CROWDED_GAP_NS = 1000 * PERIOD_MICROS / CROWD;
    private static final long LONGEST_GAP_NS = 4 * CROWDED_GAP_NS;

    /** About so many requests make the mean gap. */
    private static final int MEMORY = 16;

    private final Loop loop;
    private CompletableFuture<?> lastAnswer = Done.now();
    private long arrivedNs;
    private long meanGapNs = LONGEST_GAP_NS;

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
        long gapNs = lastAnswer.isDone() ? LONGEST_GAP_NS : (nowNs - arrivedNs) / Math.min(callers, CROWD);
        meanGapNs += (Math.min(gapNs, LONGEST_GAP_NS) - meanGapNs) / MEMORY;
        arrivedNs = nowNs;
        lastAnswer = answer;
        return answer;
    }

    /** How long a writer's round should wait. */
    public Duration untilNext() {
        return isCrowded()
                ? Duration.ofNanos(1000 * (PERIOD_MICROS - Math.floorMod(loop.wallMicros(), PERIOD_MICROS)))
                : Duration.ZERO;
    }

    /** How long a sync should wait for the rest of a beat's messages. */
    public Duration linger() {
        return isCrowded() ? SPREAD : Duration.ZERO;
    }

    private boolean isCrowded() {
        return meanGapNs < CROWDED_GAP_NS;
    }
}
