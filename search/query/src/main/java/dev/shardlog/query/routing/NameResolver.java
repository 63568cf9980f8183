package dev.shardlog.query.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Offload;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Resolves lists of names. Patterns that have many names to try go to workers of their own, in their token's share. */
public final class NameResolver {
    private static final int MOST_TRIES_ON_LOOP = 4096;

    private final Mappings mappings;
    private final Offload offload;

    NameResolver(Loop loop, Mappings mappings) {
        this.offload = new Offload(loop, "names", 1);
        this.mappings = mappings;
    }

    public static boolean isQuick(ClusterState state, String expression) {
        return Names.tries(state, expression) <= MOST_TRIES_ON_LOOP;
    }

    /** The indexes of a list of names, aliases and patterns, such as {@code a,b*}, in name order and each once. */
    public CompletableFuture<List<Mapping>> resolveAll(ClusterState state, String expression, String token) {
        return run(state, expression, token, () -> Names.indexes(state, expression))
                .thenApply(indexes -> mappings.requireAll(state, indexes));
    }

    /** Runs a task that tries this list on the names of this state, and touches nothing else. */
    public <T> CompletableFuture<T> run(ClusterState state, String expression, String token, Supplier<T> task) {
        if (isQuick(state, expression)) {
            return completedFuture(task).thenApply(Supplier::get);
        }
        return offload.of(token).refusable().run(task);
    }
}
