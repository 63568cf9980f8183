package dev.shardlog.gateway.http;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Estimates when a request reached the node. One that is read just after the loop has stalled may have lain in its
 * socket all that time, and its caller has been counting.
 */
public final class Arrivals {
    static final Duration TICK = Duration.ofMillis(25);

    /** Reading the connections that a stall has left takes many turns of the loop, even once they are accepted. */
    private static final Duration MEMORY = Duration.ofMillis(500);

    /** A request that did arrive after a long stall must still have time to be written. */
    private static final Duration LONGEST = Duration.ofMillis(1500);

    /** A shorter gap between two looks at the clock is no stall. */
    static final Duration LEAST_STALL = Duration.ofMillis(100);

    /** After one this long, writes wait until the loop has read its sockets. A busy loop has shorter ones all the time. */
    private static final Duration LONG_STALL = Duration.ofMillis(500);

    private final Loop loop;
    private final Metadata metadata;

    private record Reading(long atNs, long pausedNs) {}

    private final Deque<Reading> remembered = new ArrayDeque<>();

    /** The reading before those. */
    private Reading before;

    /**
     * It lasts until the loop has accepted the connections that were queued in it.
     *
     * @param version of the metadata that the node had before it
     */
    private record Stall(long beganNs, long wokeNs, long lengthNs, long version, long endedAwakeNs) {}

    /** They are forgotten only as the loop runs, so that one stall does not hide the one before. */
    private final List<Stall> stalls = new ArrayList<>();

    private long longStalls;

    /** How many of those the loop has read its sockets after. */
    private long stallsReadAfter;

    private long lookedNs;
    private long version;

    /** No request that is read from now on gets an older version. */
    private volatile long dating;

    public Arrivals(Loop loop, Metadata metadata) {
        this.loop = loop;
        this.metadata = metadata;
        this.lookedNs = loop.nowNs();
        this.before = read();
        metadata.datesRequestsBy(() -> dating);
        metadata.onChange(this::look);
        loop.every(TICK, () -> {
            look();
            remembered.addLast(read());
            while (loop.hasElapsed(remembered.getFirst().atNs(), MEMORY) && remembered.size() > 1) {
                before = remembered.removeFirst();
            }
        });
    }

    private Reading read() {
        return new Reading(loop.nowNs(), loop.pausedNs());
    }

    private void look() {
        long nowNs = loop.nowNs();
        if (nowNs - lookedNs >= LEAST_STALL.toNanos()) {
            stalls.addLast(new Stall(lookedNs, nowNs, nowNs - lookedNs, version, loop.awakeNs()));
        }
        stalls.replaceAll(stall -> loop.caughtUpNs() - stall.wokeNs() >= 0
                ? stall
                : new Stall(stall.beganNs(), stall.wokeNs(), nowNs - stall.beganNs(), stall.version(), loop.awakeNs()));
        if (nowNs - lookedNs >= LONG_STALL.toNanos()) {
            longStalls++;
            loop.after(Arrival.afterNextRead(loop), () -> stallsReadAfter++);
        }
        while (!stalls.isEmpty() && loop.hasBeenAwake(stalls.getFirst().endedAwakeNs(), MEMORY)) {
            stalls.removeFirst();
        }
        lookedNs = nowNs;
        version = metadata.state().version();
        dating = stalls.isEmpty() ? version : stalls.getFirst().version();
    }

    /** A version that the metadata has reached, so that whatever is sent from now on is later. */
    public long dating() {
        return dating;
    }

    /** For a request that is being read. */
    public Arrival of(BooleanSupplier hungUp) {
        look();
        long longestNs = stalls.stream().mapToLong(Stall::lengthNs).max().orElse(0);
        long stallsBefore = longStalls;
        return new Arrival(
                estimateNs(longestNs),
                lookedNs - longestNs,
                dating,
                !stalls.isEmpty(),
                () -> {
                    look();
                    return dating;
                },
                hungUp,
                () -> {
                    look();
                    return longStalls == stallsBefore || (stallsReadAfter == longStalls && !hungUp.getAsBoolean());
                });
    }

    /** Now, less the time that the loop has lately lost. */
    private long estimateNs(long longestStallNs) {
        long lostNs = Math.max(loop.pausedNs() - before.pausedNs(), longestStallNs);
        return loop.nowNs() - Math.min(lostNs, LONGEST.toNanos());
    }
}
