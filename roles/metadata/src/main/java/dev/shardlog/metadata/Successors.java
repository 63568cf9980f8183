package dev.shardlog.metadata;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Picks the follower to which a leader with a limping disk should hand over. A flush blocks the loop, so such a leader slows
 * every commit and read, while a limping follower is simply outvoted.
 */
final class Successors {
    /** A quicker disk does too little harm to be worth an election. */
    private static final Duration SLOW_FLUSH = Duration.ofMillis(50);

    private static final int TIMES_QUICKER = 4;

    /** For how long a slow spell counts against a follower. Members that are slow in turn would pass the lead round. */
    private static final Duration REMEMBERED = Duration.ofSeconds(30);

    private record Report(long flushNs, long atAwakeNs) {}

    private final Loop loop;
    private final FlushTimes own;
    private final Map<Address, Report> reports = new LinkedHashMap<>();
    private Report lastSlow = new Report(0, 0);

    Successors(Loop loop, FlushTimes own) {
        this.loop = loop;
        this.own = own;
    }

    /** What this member tells the others of its disk. */
    long usualFlushNs() {
        long ownNs = measure();
        return loop.hasBeenAwake(lastSlow.atAwakeNs(), REMEMBERED) ? ownNs : Math.max(ownNs, lastSlow.flushNs());
    }

    private long measure() {
        long ownNs = own.usualNs();
        if (ownNs > SLOW_FLUSH.toNanos()) {
            lastSlow = new Report(ownNs, loop.awakeNs());
        }
        return ownNs;
    }

    void answered(Address follower, long flushNs) {
        reports.put(follower, new Report(flushNs, loop.awakeNs()));
    }

    /** Empty unless this member's disk is slow, and that of a follower that answers is much quicker. */
    Optional<Address> better() {
        long ownNs = measure();
        return quickest(flushNs -> ownNs > SLOW_FLUSH.toNanos() && ownNs > TIMES_QUICKER * flushNs);
    }

    /** The follower with the quickest disk, of those that answer and whose flushes are short enough. */
    Optional<Address> quickest(LongPredicate isShortEnough) {
        return reports.entrySet().stream()
                .filter(report -> isShortEnough.test(report.getValue().flushNs())
                        && !loop.hasBeenAwake(
                                report.getValue().atAwakeNs(), loop.timings().election()))
                .min(Comparator.comparingLong(report -> report.getValue().flushNs()))
                .map(Map.Entry::getKey);
    }
}
