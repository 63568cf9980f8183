package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where the drops lie whose {@link Deletion} is off the record. A shard with no gap below that still has them after a recovery.
 *
 * @param below by shard
 * @param repeated those of these drops' names that the recovery which stored this has marked as clearing
 */
@Since(DropBounds.LEVEL)
public record DropBounds(long[] below, Set<String> repeated) {
    static final int LEVEL = 6;

    private static final String KEY = ValueKey.DROP_BOUNDS.text();

    /** Takes deletions off the record, whose drops lie below these tails. */
    public static Command.Put removing(ClusterState state, List<String> deletions, IntToLongFunction tails) {
        if (state.format() < LEVEL) {
            return new Command.Put(Map.of(), Map.of(), deletions);
        }
        DropBounds last = of(state);
        long[] below =
                byShard(state, shard -> Math.max(tails.applyAsLong(shard), last == null ? 0 : last.below[shard]));
        return new Command.Put(Map.of(KEY, state.versionOf(KEY)), encode(state, below, Set.of()), deletions);
    }

    /** What a recovery writes beside its marks of these names. Snapshots have every drop that is off the record, so they bound it too. */
    static Map<String, byte[]> repeating(ClusterState state, Set<String> names) {
        if (state.format() < LEVEL || names.isEmpty()) {
            return Map.of();
        }
        DropBounds last = of(state);
        return encode(
                state,
                last == null ? byShard(state, shard -> SnapshotPointers.leastPositionOf(state, shard)) : last.below,
                names);
    }

    /** Null unless the last recovery stored them. */
    public static @Nullable DropBounds ofLastRecovery(ClusterState state) {
        return state.versionOf(KEY) == state.versionOf(ValueKey.RECOVERIES.text()) ? of(state) : null;
    }

    private static @Nullable DropBounds of(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null ? null : Wire.decode(stored.bytes(), DropBounds.class);
    }

    private static long[] byShard(ClusterState state, IntToLongFunction position) {
        return state.shardNumbers().stream().mapToLong(position::applyAsLong).toArray();
    }

    private static Map<String, byte[]> encode(ClusterState state, long[] below, Set<String> repeated) {
        return Map.of(KEY, Wire.encode(new DropBounds(below, repeated), state.format()));
    }
}
