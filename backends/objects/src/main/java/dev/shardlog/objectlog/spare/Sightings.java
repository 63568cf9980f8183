package dev.shardlog.objectlog.spare;

import dev.shardlog.loglet.SegmentId;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.Set;

/** The segments that a shard's last few turns saw. Once cleanup has taken all that a turn saw, the bucket lacks nothing from before it. */
final class Sightings {
    /** So many are taken in a period, and remembered. */
    static final int PER_PERIOD = 4;

    private record Sighting(long atNs, Set<SegmentId> segments) {}

    private final Deque<Sighting> newestFirst = new ArrayDeque<>();

    /** Takes a turn that surely saw all of the shard's segments. */
    void add(long atNs, Set<SegmentId> segments) {
        newestFirst.addFirst(new Sighting(atNs, segments));
        if (newestFirst.size() > PER_PERIOD) {
            newestFirst.removeLast();
        }
    }

    int count() {
        return newestFirst.size();
    }

    /** The time of the latest turn that saw none of these. */
    OptionalLong lastWithout(Set<SegmentId> segments) {
        return newestFirst.stream()
                .filter(earlier -> Collections.disjoint(earlier.segments(), segments))
                .mapToLong(Sighting::atNs)
                .findFirst();
    }
}
