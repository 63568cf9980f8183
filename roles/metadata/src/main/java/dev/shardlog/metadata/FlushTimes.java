package dev.shardlog.metadata;

import java.util.Arrays;

/** How long a member's latest flushes took. */
final class FlushTimes {
    private final long[] recentNs = new long[3];
    private int latest;

    void add(long tookNs) {
        latest = (latest + 1) % recentNs.length;
        recentNs[latest] = tookNs;
    }

    long latestNs() {
        return recentNs[latest];
    }

    /** The median, which one hiccup does not move. */
    long usualNs() {
        long[] sorted = recentNs.clone();
        Arrays.sort(sorted);
        return sorted[sorted.length / 2];
    }
}
