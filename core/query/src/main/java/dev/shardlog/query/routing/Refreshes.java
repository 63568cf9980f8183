package dev.shardlog.query.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Stored;
import dev.shardlog.runtime.Wire;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The positions that every search must reflect. They live in the metadata, so they bind a replica that slept through
 * the refresh, and a search that comes through another node.
 */
public final class Refreshes {
    private static final String KEY = "refreshed";

    private Refreshes() {}

    /** By shard. */
    public static long[] floors(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null ? new long[state.shards().size()] : Wire.decode(stored.bytes(), long[].class);
    }

    /** One attempt to raise the floors to these tails. Losing to another refresh is a transient failure. */
    public static CompletableFuture<ClusterState> raise(Metadata metadata, Map<Integer, Long> tails) {
        return metadata.sync()
                .thenCompose(state -> {
                    long[] floors = floors(state);
                    long[] raised = floors.clone();
                    tails.forEach((shard, tail) -> raised[shard] = Math.max(raised[shard], tail));
                    if (Arrays.equals(floors, raised)) {
                        return completedFuture(state);
                    }
                    return metadata.commit(Command.Put.replacing(state, KEY, Wire.encode(raised)));
                })
                .exceptionally(Access::retryConflict);
    }
}
