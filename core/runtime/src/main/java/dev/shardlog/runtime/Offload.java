package dev.shardlog.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Parses and renders off the loop when the work is big enough to be worth two hops between threads. */
public final class Offload {
    private static final int INLINE_BYTES = 16 << 10;
    private static final int WORKERS = 4;

    private final WorkerPool workers;

    public Offload(Loop loop) {
        this.workers = new WorkerPool(loop, "offload", WORKERS);
    }

    /** Completes on the loop. A task handles about {@code bytes} bytes, and must not touch the loop's state. */
    public <T> CompletableFuture<T> run(long bytes, Supplier<T> task) {
        return bytes <= INLINE_BYTES ? attempt(task) : run(task);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage unwraps the inner future.
    public <T> CompletableFuture<T> run(Supplier<T> task) {
        return workers.run(() -> attempt(task)).thenCompose(Function.identity());
    }

    /** These tasks change nothing, so a bug in one costs its request a 500 and need not stop the node. */
    private static <T> CompletableFuture<T> attempt(Supplier<T> task) {
        return completedFuture(task).thenApply(Supplier::get);
    }
}
