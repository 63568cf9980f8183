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

    private record Reading(long atNs, long pausedNs) {}

    private final Deque<Reading> remembered = new ArrayDeque<>();

    /** The reading before those. */
    private Reading before;

    public Arrivals(Loop loop) {
        this.loop = loop;
        this.before = read();
        loop.every(TICK, () -> {
            remembered.addLast(read());
            while (loop.hasElapsed(remembered.getFirst().atNs(), MEMORY) && remembered.size() > 1) {
                before = remembered.removeFirst();
            }
        });
    }

    private Reading read() {
        return new Reading(loop.nowNs(), loop.pausedNs());
    }

    /** For a request that is being read: now, less the time that the loop has lately lost. */
    public long estimateNs() {
        return loop.nowNs() - Math.clamp(loop.pausedNs() - before.pausedNs(), 0, LONGEST.toNanos());
    }
}
