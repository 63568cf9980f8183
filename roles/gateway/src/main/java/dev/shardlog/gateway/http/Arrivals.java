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
    private static final int TICKS = 20;

    /** A request that did arrive after a long stall must still have time to be written. */
    private static final Duration LONGEST = Duration.ofMillis(1500);

    private final Loop loop;
    private final Deque<Long> ticksNs = new ArrayDeque<>();

    public Arrivals(Loop loop) {
        this.loop = loop;
        for (int ago = 0; ago < TICKS; ago++) {
            ticksNs.addFirst(loop.nowNs() - ago * TICK.toNanos());
        }
        loop.every(TICK, () -> {
            ticksNs.removeFirst();
            ticksNs.addLast(loop.nowNs());
        });
    }

    /** For a request that is being read: now, less the time that the recent ticks have lost. */
    public long estimateNs() {
        long nowNs = loop.nowNs();
        long lostNs = nowNs - ticksNs.getFirst() - TICKS * TICK.toNanos();
        return nowNs - Math.clamp(lostNs, 0, LONGEST.toNanos());
    }
}
