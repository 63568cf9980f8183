package dev.shardlog.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Joins futures. */
public final class Futures {
    private Futures() {}

    /** Waits for every future, then gives the results in order, or fails if any did. */
    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
    }
}
