package dev.shardlog.query.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Resolves lists of names. Patterns that have many names to try go to a thread of their own, where they hold up only each other. */
public final class NameResolver {
    private static final int MOST_TRIES_ON_LOOP = 4096;

    private final Loop loop;
    private final Mappings mappings;
    private @Nullable Worker worker;

    NameResolver(Loop loop, Mappings mappings) {
        this.loop = loop;
        this.mappings = mappings;
    }

    public static boolean isQuick(ClusterState state, String expression) {
        return Names.tries(state, expression) <= MOST_TRIES_ON_LOOP;
    }

    /** The indexes of a list of names, aliases and patterns, such as {@code a,b*}, in name order and each once. */
    public CompletableFuture<List<Mapping>> resolveAll(ClusterState state, String expression) {
        return run(state, expression, () -> Names.indexes(state, expression))
                .thenApply(indexes -> mappings.requireAll(state, indexes));
    }

    /** Runs a task that tries this list on the names of this state, and touches nothing else. */
    public <T> CompletableFuture<T> run(ClusterState state, String expression, Supplier<T> task) {
        if (isQuick(state, expression)) {
            return completedFuture(task).thenApply(Supplier::get);
        }
        if (worker == null) {
            worker = loop.worker("names");
        }
        return worker.run(task::get);
    }
}
