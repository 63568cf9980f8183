package dev.shardlog.metadata;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import java.util.HashMap;
import java.util.Map;

/** How long the other members have lately taken to answer. With fixed timeouts, slow links would end every election early. */
final class RoundTrips {
    private record Trip(long tookNs, long atAwakeNs) {}

    private final Loop loop;
    private final int othersInMajority;
    private final Map<Address, Trip> latest = new HashMap<>();

    RoundTrips(Loop loop, int members) {
        this.loop = loop;
        this.othersInMajority = members / 2;
    }

    void answered(Address member, long askedAtAwakeNs) {
        latest.put(member, new Trip(loop.awakeNs() - askedAtAwakeNs, loop.awakeNs()));
    }

    /** By how much a majority's answers take longer than the timeouts allow for. One slow member changes nothing. */
    long excessNs() {
        long allowedNs = loop.timings().candidacy().toNanos() / 4;
        return latest.values().stream()
                .filter(trip ->
                        !loop.hasBeenAwake(trip.atAwakeNs(), loop.timings().memberCall()))
                .mapToLong(trip -> Math.max(0, trip.tookNs() - allowedNs))
                .sorted()
                .skip(Math.max(0, othersInMajority - 1))
                .findFirst()
                .orElse(0);
    }
}
