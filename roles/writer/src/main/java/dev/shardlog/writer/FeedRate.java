package dev.shardlog.writer;

import dev.shardlog.reader.AskProgress.Progress;

/**
 * Spreads a limited shard's writes evenly, a little below the speed at which a copy applies them. A {@link BacklogWindow} alone
 * keeps a queue ahead of every small change, and lets in a burst with every segment. See journal/pacing-feeds.md.
 */
final class FeedRate {
    /** The share of its time that the apply thread should be busy. */
    private static final double BUSY_SHARE = 0.88;

    /** On a starved machine rounds fill the time however few their writes, and the rate would sink to nothing. */
    private static final double LEAST_SHARE_OF_BEST = 0.7;

    private static final double MEMORY_NS = 1e9;
    private static final double MOST_SAVED_NS = 5e7;
    private static final double MOST_OWED_NS = 5e8;

    /** What one copy has done lately, as sums that fade. */
    record Speed(double writes, double busyNs, double elapsedNs) {
        static final Speed UNKNOWN = new Speed(0, 0, 0);

        /** A copy that was opened again counts from the start. */
        Speed after(Progress before, Progress now, long stepNs) {
            double kept = StrictMath.exp((double) -stepNs / MEMORY_NS);
            return new Speed(
                    writes * kept + (double) Math.max(0, now.applied() - before.applied()),
                    busyNs * kept + (double) Math.max(0, now.busyNs() - before.busyNs()),
                    elapsedNs * kept + (double) stepNs);
        }

        /** In writes a nanosecond, were it always busy. */
        double capacity() {
            return writes / Math.max(1, busyNs);
        }
    }

    private double perNs;
    private double bestPerNs;
    private double allowed;
    private long allowedNs;

    /** Forgets an earlier flood, and counts the writes from this position on. */
    void startAt(long next, long nowNs) {
        bestPerNs = 0;
        allowed = (double) next;
        allowedNs = nowNs;
    }

    void follow(Speed speed) {
        bestPerNs = Math.max(bestPerNs, speed.writes() / Math.max(MEMORY_NS, speed.elapsedNs()));
        perNs = Math.max(BUSY_SHARE * speed.capacity(), LEAST_SHARE_OF_BEST * bestPerNs);
    }

    /** With no speed known, it admits everything. */
    boolean admits(long next, long nowNs) {
        allowed = Math.clamp(
                allowed + perNs * (double) (nowNs - allowedNs),
                (double) next - perNs * MOST_OWED_NS,
                (double) next + perNs * MOST_SAVED_NS);
        allowedNs = nowNs;
        return (double) next <= allowed;
    }
}
