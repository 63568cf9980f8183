package dev.shardlog.indexer.resources;

import dev.shardlog.runtime.Loop;
import java.time.Duration;

/** Measures how late this node's timers run, which shows a machine that is short of CPU whether or not the node has work. */
public final class LoopDelay {
    private static final Duration PROBE = Duration.ofMillis(37);

    /** One long pause must not look like lasting trouble. */
    private static final long MOST_COUNTED_NS = Duration.ofMillis(100).toNanos();

    private static final int PROBES_REMEMBERED = 50;

    private final Loop loop;
    private long meanNs;

    public LoopDelay(Loop loop) {
        this.loop = loop;
    }

    /** Call it a few times a second. */
    public void probe() {
        long dueNs = loop.nowNs() + PROBE.toNanos();
        loop.schedule(
                PROBE,
                () -> meanNs += (Math.clamp(loop.nowNs() - dueNs, 0, MOST_COUNTED_NS) - meanNs) / PROBES_REMEMBERED);
    }

    public long millis() {
        return Duration.ofNanos(meanNs).toMillis();
    }
}
