package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Times long waits across coordinators. Each whole minute is stored, and the next coordinator counts on from there, so no
 * wall clock takes part. A stopwatch runs for as long as it is read in every round.
 */
final class Stopwatches {
    private static final String KEY = "layout-waits";

    record Minutes(Map<String, Long> byName) {}

    private Map<String, Long> earlierStartsNs = Map.of();
    private Map<String, Long> startsNs = Map.of();
    private Map<String, Long> stored = Map.of();
    private Map<String, Long> counted = Map.of();
    private long nowNs;

    void beginRound(ClusterState state, long atNs) {
        Stored value = state.values().get(KEY);
        stored = value == null
                ? Map.of()
                : Wire.decode(value.bytes(), Minutes.class).byName();
        earlierStartsNs = startsNs;
        startsNs = new HashMap<>();
        counted = new TreeMap<>();
        nowNs = atNs;
    }

    boolean hasRun(String name, Duration limit) {
        long elapsedNs = Math.max(
                nowNs - earlierStartsNs.getOrDefault(name, nowNs),
                Duration.ofMinutes(stored.getOrDefault(name, 0L)).toNanos());
        startsNs.put(name, nowNs - elapsedNs);
        long minutes = Math.min(Duration.ofNanos(elapsedNs).toMinutes(), limit.toMinutes());
        if (minutes > 0) {
            counted.put(name, Math.max(minutes, stored.getOrDefault(name, 0L)));
        }
        return elapsedNs >= limit.toNanos();
    }

    /** Empty unless this round has counted another minute, or a stopwatch has stopped. */
    Optional<Command> save(ClusterState state) {
        return counted.equals(stored)
                ? Optional.empty()
                : Optional.of(Command.Put.replacing(state, KEY, Wire.encode(new Minutes(counted))));
    }
}
