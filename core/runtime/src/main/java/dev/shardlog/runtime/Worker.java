package dev.shardlog.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Runs blocking tasks off the loop, one at a time and in order. A task must not touch the loop's state. */
public interface Worker {
    /** Completes on the loop. An exception that is no {@link Failure}, such as a failed fsync, stops the node. */
    <T> CompletableFuture<T> run(Callable<T> task);

    /**
     * Like {@link #run}, for a pool whose workers find their own next tasks. Any thread may call.
     *
     * @param result is completed on the loop
     * @param freed runs before that. A worker that has a thread runs it there, and so does not wait for the loop
     */
    default <T> void start(Callable<T> task, CompletableFuture<T> result, Runnable freed) {
        var _ = run(task).whenComplete((value, error) -> {
            freed.run();
            var _ = error == null ? result.complete(value) : result.completeExceptionally(error);
        });
    }

    /** For implementations: runs a task on the calling thread, and ends it as {@link #run} promises. */
    static <T> void perform(Loop loop, Callable<T> task, CompletableFuture<T> result) {
        try {
            T value = task.call();
            loop.execute(() -> result.complete(value));
        } catch (Failure expected) {
            loop.execute(() -> result.completeExceptionally(expected));
        } catch (Exception fatal) {
            loop.fail(fatal);
        }
    }
}
