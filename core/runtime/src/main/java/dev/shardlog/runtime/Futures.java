package dev.shardlog.runtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Joins futures. */
public final class Futures {
    private Futures() {}

    /** Waits for every future, then gives the results in order, or fails if any did. */
    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        if (futures.size() == 1) {
            return futures.getFirst().thenApply(Collections::singletonList);
        }
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> {
                    List<T> results = new ArrayList<>(futures.size());
                    futures.forEach(future -> results.add(future.join()));
                    return Collections.unmodifiableList(results);
                });
    }
}
