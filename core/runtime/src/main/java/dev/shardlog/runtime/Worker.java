package dev.shardlog.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Runs blocking tasks off the loop, one at a time and in order. A task must not touch the loop's state. */
public interface Worker {
    /** Completes on the loop. An exception that is no {@link Failure}, such as a failed fsync, stops the node. */
    <T> CompletableFuture<T> run(Callable<T> task);
}
