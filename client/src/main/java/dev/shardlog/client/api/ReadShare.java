package dev.shardlog.client.api;

import java.time.Duration;

/** Whether one node has its fill of a client's reads. Any thread may call. */
final class ReadShare {
    /** 600 reads a second keep a gateway's code warm, and take at most about half of its loop. */
    private static final long GAP_NS = Duration.ofSeconds(1).toNanos() / 600;

    private static final long BURST_NS = 8 * GAP_NS;

    /** So a slow node gets fewer. */
    private static final int MOST_UNANSWERED = 16;

    private int unanswered;
    private long gapNs = GAP_NS;

    /** An indexer's collector pauses more than a writer's. A gateway can hedge round a replica's pause, but not round its own. */
    private boolean isIndexer;

    /** When the reads so far would have been sent, one in each gap. */
    private long dueNs;

    ReadShare(long nowNs) {
        this.dueNs = nowNs;
    }

    synchronized void begin(long nowNs) {
        unanswered++;
        dueNs = nowNs + Math.clamp(dueNs - nowNs, 0, BURST_NS) + gapNs;
    }

    synchronized void end() {
        unanswered--;
    }

    /** Takes an answer's {@link HttpApi#AVOID_HEADER}. While a node is busy, all its clients slow down until it no longer is. */
    synchronized void hear(String avoid) {
        isIndexer |= avoid.equals(HttpApi.INDEXER);
        gapNs = Math.clamp(gapNs + (avoid.equals(HttpApi.BUSY) ? gapNs : -gapNs) / 64, GAP_NS, BURST_NS);
    }

    synchronized boolean isIndexer() {
        return isIndexer;
    }

    /** 0 for a writer that has room, 1 for such an indexer, and else the higher the more it has to answer. */
    synchronized int fullness(long nowNs) {
        return unanswered < MOST_UNANSWERED && dueNs - nowNs < BURST_NS ? (isIndexer ? 1 : 0) : 2 + unanswered;
    }
}
