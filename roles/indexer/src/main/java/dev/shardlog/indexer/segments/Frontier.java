package dev.shardlog.indexer.segments;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.routing.Refreshes;
import dev.shardlog.reader.AskProgress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far a replica has come, by slot, but for the writes that it has skipped because they wait for the metadata, or are costly.
 *
 * @param skippedFrom by the name of an index that has some, where the first of those lies
 * @param unshownFrom the same for the writes whose text is pending
 * @param bytes what remembering the skipped ones takes
 */
public record Frontier(
        long[] applied,
        long[] searchable,
        Map<String, long[]> skippedFrom,
        Map<String, long[]> unshownFrom,
        long bytes) {
    private static final int MOST_REPORTED_INDEXES = 32;

    public Frontier(long[] applied, Map<String, long[]> skippedFrom, Map<String, long[]> unshownFrom, long bytes) {
        this(applied, lowest(applied, unshownFrom, name -> true), skippedFrom, unshownFrom, bytes);
    }

    public boolean hasSkipped() {
        return !skippedFrom.isEmpty();
    }

    /** Every write below these positions to an index with such a name has been applied. */
    public long[] appliedOf(Predicate<String> names) {
        return lowest(applied, skippedFrom, names);
    }

    /** The same for the writes that searches reflect. */
    public long[] searchableOf(Predicate<String> names) {
        return lowest(appliedOf(names), unshownFrom, names);
    }

    /** Null unless the shard has skipped writes, of no more indexes than a report can name. */
    public AskProgress.@Nullable Passing passing(int slot) {
        if (!hasSkipped() || skippedFrom.size() > MOST_REPORTED_INDEXES) {
            return null;
        }
        List<String> skipped = skippedFrom.entrySet().stream()
                .filter(index -> index.getValue()[slot] != Long.MAX_VALUE)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        long shown = unshownFrom.entrySet().stream()
                .filter(index -> !skippedFrom.containsKey(index.getKey()))
                .mapToLong(index -> index.getValue()[slot])
                .reduce(applied[slot], Math::min);
        return skipped.isEmpty() ? null : new AskProgress.Passing(applied[slot], shown, skipped);
    }

    /** Whether searches of the indexes with these names, or of all if there are none, reflect a target's floors. */
    public boolean shows(IndexerMessages.Target target, List<String> names, List<Integer> shards, ClusterState state) {
        // Nearly always it is past them for every index, and nothing needs to be worked out.
        if (!hasSkipped() && Positions.reach(searchable, target.floors())) {
            return true;
        }
        if (Positions.reach(searchableOf(name -> names.isEmpty() || names.contains(name)), target.floors())) {
            return true;
        }
        // The target has the highest of their floors, and an index that is behind need only reach its own.
        return names.size() > 1
                && target.version() > 0
                && target.version() <= state.version()
                && names.stream().allMatch(name -> {
                    long[] own = Refreshes.floors(state, List.of(name));
                    long[] shown = searchableOf(name::equals);
                    return IntStream.range(0, shown.length)
                            .allMatch(slot -> shown[slot] >= Math.min(own[shards.get(slot)], target.floors()[slot]));
                });
    }

    private static long[] lowest(long[] most, Map<String, long[]> bounds, Predicate<String> names) {
        long[] lowest = most.clone();
        bounds.forEach((name, bound) -> {
            if (names.test(name)) {
                Arrays.setAll(lowest, slot -> Math.min(lowest[slot], bound[slot]));
            }
        });
        return lowest;
    }
}
