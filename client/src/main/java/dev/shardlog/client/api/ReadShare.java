package dev.shardlog.client.api;

import java.time.Duration;

/** Whether one node has its fill of a client's reads. Any thread may call. */
final class ReadShare {
    /** A node gets at most 8,000 reads a second, and at least 80 however busy it says that it is. */
    private static final double LEAST_GAP_NS = 1e9 / 8000;

    private static final double MOST_GAP_NS = 100 * LEAST_GAP_NS;

    /** So that chance alone sends few reads on to a node whose code is cold. */
    private static final int BURST = 32;

    /** So a slow node gets fewer. It is below the bound of {@link Turns}, so that a read goes elsewhere before it would queue. */
    private static final int MOST_UNANSWERED = 56;

    /** The gap changes by time and not by answers, since a node notices its load only after a tenth of a second. */
    private static final double SLOWING_NS = 2.5e8;

    private static final double QUICKENING_NS = 1e9;
    private static final long LONGEST_STEP_NS = Duration.ofMillis(50).toNanos();

    private int unanswered;
    private double gapNs = LEAST_GAP_NS;
    private long heardNs;

    /** An indexer's collector pauses more than a writer's. A gateway can hedge round a replica's pause, but not round its own. */
    private boolean isIndexer;

    /** When the reads so far would have been sent, one in each gap. */
    private long dueNs;

    ReadShare(long nowNs) {
        this.dueNs = nowNs;
        this.heardNs = nowNs;
    }

    synchronized void begin(long nowNs) {
        unanswered++;
        dueNs = nowNs + Math.clamp(dueNs - nowNs, 0, burstNs()) + (long) gapNs;
    }

    synchronized void end() {
        unanswered--;
    }

    /** Takes an answer's {@link HttpApi#AVOID_HEADER}. While a node is busy, all its clients slow down until it no longer is. */
    synchronized void hear(String avoid, long nowNs) {
        isIndexer |= avoid.equals(HttpApi.INDEXER);
        long stepNs = Math.clamp(nowNs - heardNs, 0, LONGEST_STEP_NS);
        heardNs = nowNs;
        double change = avoid.equals(HttpApi.BUSY) ? stepNs / SLOWING_NS : -stepNs / QUICKENING_NS;
        gapNs = Math.clamp(gapNs * (1 + change), LEAST_GAP_NS, MOST_GAP_NS);
    }

    private long burstNs() {
        return (long) (BURST * gapNs);
    }

    synchronized boolean isIndexer() {
        return isIndexer;
    }

    /** 0 for a writer that has room, 1 for such an indexer, and else the higher the more it has to answer. */
    synchronized int fullness(long nowNs) {
        return unanswered < MOST_UNANSWERED && dueNs - nowNs < burstNs() ? (isIndexer ? 1 : 0) : 2 + unanswered;
    }
}
