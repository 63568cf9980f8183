package dev.shardlog.cluster;

import dev.shardlog.runtime.Failure;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * A consumer that cleanup waits for. Each indexer has one under its own name.
 *
 * @param generation tells this registration from an earlier one of the same name
 * @param positions for each shard that it reads, the first position that it still needs
 * @param owner the name of the only token that may move it. An indexer's has none, nor has one that 0.2.0 registered
 *     until its next commit
 */
public record Subscription(
        long generation,
        boolean indexer,
        NavigableMap<Integer, Long> positions,
        @Nullable String owner) {
    public Subscription(long generation, boolean indexer, NavigableMap<Integer, Long> positions) {
        this(generation, indexer, positions, null);
    }

    /** A position below which a shard has been applied, by what the metadata alone knows. */
    public static long indexed(ClusterState state, int shard) {
        return state.consumers().values().stream()
                .filter(Subscription::indexer)
                .mapToLong(indexer -> indexer.positions().getOrDefault(shard, 0L))
                .reduce(state.shard(shard).chain().head(), Math::max);
    }

    /** Throws a {@code FORBIDDEN} failure if it belongs to another token. */
    public void checkOwner(String name, @Nullable String token) {
        if (owner != null && !owner.equals(token)) {
            throw new Failure(
                    Failure.Kind.FORBIDDEN,
                    "the consumer '" + name + "' belongs to the token '" + owner
                            + "'; an operator can assign it to another");
        }
    }
}
