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

    /** When the reads so far would have been sent, one in each gap. */
    private long dueNs;

    ReadShare(long nowNs) {
        this.dueNs = nowNs;
    }

    synchronized void begin(long nowNs) {
        unanswered++;
        dueNs = nowNs + Math.clamp(dueNs - nowNs, 0, BURST_NS) + GAP_NS;
    }

    synchronized void end() {
        unanswered--;
    }

    /** 0 if it has room, and else the higher the more it has to answer. */
    synchronized int fullness(long nowNs) {
        return unanswered < MOST_UNANSWERED && dueNs - nowNs < BURST_NS ? 0 : 1 + unanswered;
    }
}
