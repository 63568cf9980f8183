package dev.shardlog.metadata;

import dev.shardlog.runtime.Loop;
import java.time.Duration;

/**
 * Time that passes only while this node runs. A node that was paused or starved has heard nothing, and must not hold
 * that against the others.
 */
final class AwakeClock {
    private static final Duration TICK = Duration.ofMillis(50);
    private static final long LONGEST_STEP_NS = 2 * TICK.toNanos();

    private final Loop loop;
    private long readAtNs;
    private long awakeNs;

    AwakeClock(Loop loop) {
        this.loop = loop;
        this.readAtNs = loop.nowNs();
        loop.every(TICK, this::nowNs);
    }

    long nowNs() {
        long realNs = loop.nowNs();
        awakeNs += Math.min(realNs - readAtNs, LONGEST_STEP_NS);
        readAtNs = realNs;
        return awakeNs;
    }
}
