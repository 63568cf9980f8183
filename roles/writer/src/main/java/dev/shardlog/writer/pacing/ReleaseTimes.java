package dev.shardlog.writer.pacing;

import java.time.Duration;
import java.util.ArrayDeque;

/** When a shard's latest writes were released, which tells how long a copy has kept them waiting. */
public final class ReleaseTimes {
    private static final long PRECISION_NS = Duration.ofMillis(2).toNanos();
    private static final long MEMORY_NS = Duration.ofSeconds(1).toNanos();

    private record Release(long first, long atNs) {}

    private final ArrayDeque<Release> latestFirst = new ArrayDeque<>();

    public void add(long first, long nowNs) {
        if (latestFirst.isEmpty() || nowNs - latestFirst.getFirst().atNs() >= PRECISION_NS) {
            latestFirst.addFirst(new Release(first, nowNs));
            while (nowNs - latestFirst.getLast().atNs() > MEMORY_NS) {
                latestFirst.removeLast();
            }
        }
    }

    /** The age of a released write, up to a second. */
    long ageNs(long position, long nowNs) {
        for (Release release : latestFirst) {
            if (release.first() <= position) {
                return Math.min(MEMORY_NS, nowNs - release.atNs());
            }
        }
        return MEMORY_NS;
    }
}
