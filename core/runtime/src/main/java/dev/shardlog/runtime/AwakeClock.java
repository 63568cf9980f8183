package dev.shardlog.runtime;

import java.time.Duration;

/** The clock behind {@link Loop#awakeNs}. It notices a pause by a tick that comes late, and ticks from its first reading on. */
public final class AwakeClock {
    private static final Duration TICK = Duration.ofMillis(25);

    /** Of a longer gap between two readings, only this much counts. */
    private static final long LONGEST_STEP_NS = 2 * TICK.toNanos();

    private final Loop loop;
    private boolean ticking;
    private long readAtNs;
    private long awakeNs;

    public AwakeClock(Loop loop) {
        this.loop = loop;
    }

    public long nowNs() {
        long realNs = loop.nowNs();
        if (ticking) {
            awakeNs += Math.min(realNs - readAtNs, LONGEST_STEP_NS);
        } else {
            ticking = true;
            loop.every(TICK, this::nowNs);
        }
        readAtNs = realNs;
        return awakeNs;
    }
}
