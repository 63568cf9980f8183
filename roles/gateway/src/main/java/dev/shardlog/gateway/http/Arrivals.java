package dev.shardlog.gateway.http;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Estimates when a request reached the node. One that is read just after the loop has stalled may have lain in its
 * socket all that time, and its caller has been counting.
 */
public final class Arrivals {
    private static final Duration TICK = Duration.ofMillis(25);

    /** A stall leaves connections queued, and accepting and reading those takes many turns of the loop. */
    private static final Duration MEMORY = Duration.ofMillis(500);

    /** A request that did arrive after a long stall must still have time to be written. */
    private static final Duration LONGEST = Duration.ofMillis(1500);

    private final Loop loop;

    /** The ticks that are remembered. */
    private final Deque<Long> ticksNs = new ArrayDeque<>();

    /** The tick before those. */
    private long sinceNs;

    public Arrivals(Loop loop) {
        this.loop = loop;
        this.sinceNs = loop.nowNs();
        loop.every(TICK, () -> {
            ticksNs.addLast(loop.nowNs());
            while (!ticksNs.isEmpty() && loop.hasElapsed(ticksNs.getFirst(), MEMORY)) {
                sinceNs = ticksNs.removeFirst();
            }
        });
    }

    /** For a request that is being read: now, less the time that the recent ticks have lost. */
    public long estimateNs() {
        long nowNs = loop.nowNs();
        long lostNs = nowNs - sinceNs - (ticksNs.size() + 1) * TICK.toNanos();
        return nowNs - Math.clamp(lostNs, 0, LONGEST.toNanos());
    }
}
