package dev.shardlog.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;

/** The result of a step that has nothing to return. */
public enum Done {
    DONE;

    public static CompletableFuture<Done> now() {
        return completedFuture(DONE);
    }
}
