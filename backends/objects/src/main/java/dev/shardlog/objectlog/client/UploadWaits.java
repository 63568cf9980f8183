package dev.shardlog.objectlog.client;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;

/** How long one service keeps this node's uploads waiting. Times are those of {@link Loop#awakeNs}. */
final class UploadWaits {
    /** About how long the recent and the usual wait remember, while uploads are frequent. */
    private static final long RECENT_NS = Duration.ofSeconds(1).toNanos();

    private static final long USUAL_NS = Duration.ofSeconds(5).toNanos();

    /** While they are rare, both cover about so many. */
    private static final int LEAST_SAMPLES = 6;

    private static final Duration STALE_AFTER = Duration.ofMinutes(2);

    /** A sound store seldom exceeds the usual wait by more than this many mean deviations. */
    private static final int TAIL_DEVIATIONS = 6;

    private final Loop loop;

    /** When each unanswered upload was sent, oldest first. */
    private final ArrayDeque<Long> sentNs = new ArrayDeque<>();

    private int samples;
    private long usualNs;
    private long deviationNs;
    private long recentNs;
    private long firstConfirmedNs;
    private long lastNs;
    private long confirmedNs = Long.MIN_VALUE;

    UploadWaits(Loop loop) {
        this.loop = loop;
    }

    /** Returns what {@link #answered} needs. */
    long sent() {
        sentNs.addLast(loop.awakeNs());
        return sentNs.getLast();
    }

    /** @param isConfirmed whether the answer needed the store, and so says how quick that is */
    void answered(long sentAtNs, boolean isConfirmed) {
        sentNs.removeFirstOccurrence(sentAtNs);
        if (isConfirmed) {
            long nowNs = loop.awakeNs();
            lastNs = nowNs - sentAtNs;
            samples = isStale() ? 1 : Math.min(LEAST_SAMPLES, samples + 1);
            firstConfirmedNs = samples == 1 ? nowNs : firstConfirmedNs;
            recentNs = blended(recentNs, lastNs, RECENT_NS);
            usualNs = blended(usualNs, lastNs, USUAL_NS);
            deviationNs = blended(deviationNs, Math.abs(lastNs - usualNs), USUAL_NS);
            confirmedNs = nowNs;
        }
    }

    /** The first answers often share one put, so they count for no more than the time that they cover. */
    private long blended(long meanNs, long sampleNs, long memoryNs) {
        long coveredNs = Math.clamp(loop.awakeNs() - firstConfirmedNs, 1, memoryNs);
        double weight = samples < LEAST_SAMPLES ? 1 : (double) (loop.awakeNs() - confirmedNs) / coveredNs;
        return meanNs + (long) (Math.min(1.0 / samples, weight) * (sampleNs - meanNs));
    }

    /** Drops what its answers have shown so far. */
    void forget() {
        confirmedNs = Long.MIN_VALUE;
    }

    boolean isIdle() {
        return sentNs.isEmpty();
    }

    long oldestNs() {
        return isIdle() ? 0 : loop.awakeNs() - sentNs.getFirst();
    }

    /** What its uploads have taken over the last seconds. This and the next five are zero if nothing is known. */
    long usualNs() {
        return isStale() ? 0 : usualNs;
    }

    /** What the slowest of them take, going by how much they vary. */
    long tailNs() {
        return isStale() ? 0 : usualNs + TAIL_DEVIATIONS * deviationNs;
    }

    /** What the rarest may take. Where the usual wait is itself too long, luck is no excuse. */
    long unluckyNs() {
        return usualNs() < loop.timings().slowAppend().toNanos() ? tailNs() * 3 / 2 : 0;
    }

    /** About how long its uploads wait for earlier ones that were unlucky. A lone trial append does not. */
    long queueingNs() {
        return isStale() ? 0 : 2 * deviationNs;
    }

    /** What its uploads take now, leaving out one that is unlucky. */
    long steadyNs() {
        return isStale() ? 0 : Math.min(recentNs, lastNs);
    }

    /** What an upload that is sent now would take, leaving out one that is lucky. */
    long expectedNs() {
        return Math.max(oldestNs(), isStale() ? 0 : Math.max(recentNs, lastNs));
    }

    /** Whether it has confirmed enough uploads to rule out luck, the last one within this time. */
    boolean isKnown(Duration within) {
        return !isStale() && samples == LEAST_SAMPLES && !loop.hasBeenAwake(confirmedNs, within);
    }

    /** Whether it has confirmed an upload that was sent after the oldest one for which the other still waits. */
    boolean hasOvertaken(UploadWaits other) {
        return !isStale() && !other.isIdle() && confirmedNs - lastNs > other.sentNs.getFirst();
    }

    private boolean isStale() {
        return confirmedNs < loop.awakeNs() - STALE_AFTER.toNanos();
    }
}
