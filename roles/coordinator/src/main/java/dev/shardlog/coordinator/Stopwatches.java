package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Times long waits across coordinators. Each quarter of a minute is stored, and the next coordinator counts on from there, so no
 * wall clock takes part. A stopwatch runs for as long as it is read in every round.
 */
final class Stopwatches {
    private static final String KEY = ValueKey.LAYOUT_WAITS.text();

    /** A coordinator that dies loses at most this much of each wait. */
    private static final long STEP_S = 15;

    /**
     * @param byName whole minutes
     * @param secondsByName what each has run beyond those; null in what 0.6.0 and earlier stored
     */
    record Minutes(Map<String, Long> byName, @Nullable Map<String, Long> secondsByName) {
        static Minutes of(Map<String, Long> totalsS) {
            Map<String, Long> minutes = new TreeMap<>(totalsS);
            Map<String, Long> seconds = new TreeMap<>(totalsS);
            minutes.replaceAll((name, totalS) -> totalS / 60);
            seconds.replaceAll((name, totalS) -> totalS % 60);
            return new Minutes(minutes, seconds);
        }

        Map<String, Long> totalsS() {
            Map<String, Long> totals = new TreeMap<>(byName);
            totals.replaceAll((name, minutes) ->
                    60 * minutes + (secondsByName == null ? 0 : secondsByName.getOrDefault(name, 0L)));
            return totals;
        }
    }

    private Map<String, Long> earlierStartsNs = Map.of();
    private Map<String, Long> startsNs = Map.of();
    private Map<String, Long> stored = Map.of();
    private Map<String, Long> counted = Map.of();
    private long nowNs;

    void beginRound(ClusterState state, long atNs) {
        Stored value = state.values().get(KEY);
        stored = value == null
                ? Map.of()
                : Wire.decode(value.bytes(), Minutes.class).totalsS();
        earlierStartsNs = startsNs;
        startsNs = new HashMap<>();
        counted = new TreeMap<>();
        nowNs = atNs;
    }

    boolean hasRun(String name, Duration limit) {
        long elapsedNs = Math.max(
                nowNs - earlierStartsNs.getOrDefault(name, nowNs),
                Duration.ofSeconds(stored.getOrDefault(name, 0L)).toNanos());
        startsNs.put(name, nowNs - elapsedNs);
        long seconds = Math.min(Duration.ofNanos(elapsedNs).toSeconds() / STEP_S * STEP_S, limit.toSeconds());
        if (seconds > 0) {
            counted.put(name, Math.max(seconds, stored.getOrDefault(name, 0L)));
        }
        return elapsedNs >= limit.toNanos();
    }

    /** Whether one has stopped, whose stored time must go before it starts again. */
    boolean hasStopped() {
        return !counted.keySet().containsAll(stored.keySet());
    }

    /** Empty unless this round has counted another step, or a stopwatch has stopped. */
    Optional<Command> save(ClusterState state) {
        return counted.equals(stored)
                ? Optional.empty()
                : Optional.of(Command.Put.replacing(state, KEY, Wire.encode(Minutes.of(counted))));
    }
}
