package dev.shardlog.writer.cuts;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.LongSummaryStatistics;

/** One writer's estimate of the bytes that all writers append. A change can move shards, so it rises at once and falls rarely. */
final class ExpectedLoad {
    /** It falls once the real load has been under this part of it for a while. */
    private static final double WELL_BELOW = 0.7;

    private static final Duration FALLS_AFTER = Duration.ofSeconds(30);

    private final Loop loop;
    private double bytesPerS;
    private long periodBeganNs;
    private long nearlyMetNs;

    ExpectedLoad(Loop loop) {
        this.loop = loop;
        this.periodBeganNs = loop.nowNs();
    }

    /**
     * Returns the bytes a second. The writer's shards stand for all, but for its busiest, since a hot shard says little of the rest.
     *
     * @param own the bytes of each of its shards since the last call
     */
    double endPeriod(LongSummaryStatistics own, int allShards) {
        double each = own.getCount() < 2 ? own.getSum() : (double) (own.getSum() - own.getMax()) / (own.getCount() - 1);
        double present = each * allShards * 1e9 / Math.max(1, loop.nowNs() - periodBeganNs);
        periodBeganNs = loop.nowNs();
        if (present >= WELL_BELOW * bytesPerS) {
            bytesPerS = Math.max(bytesPerS, present);
            nearlyMetNs = loop.nowNs();
        } else if (loop.hasElapsed(nearlyMetNs, FALLS_AFTER)) {
            bytesPerS = present;
            nearlyMetNs = loop.nowNs();
        }
        return bytesPerS;
    }
}
