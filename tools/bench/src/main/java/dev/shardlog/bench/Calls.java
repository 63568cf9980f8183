package dev.shardlog.bench;

import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Waits for the cluster's answers in ways that an interrupt can end. */
public final class Calls {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final Duration PAUSE = Duration.ofMillis(100);

    private Calls() {}

    /** Throws the call's {@link Failure}, if it fails. */
    public static <T> T await(CompletableFuture<T> call) throws InterruptedException {
        try {
            return call.get();
        } catch (ExecutionException failed) {
            throw Failure.of(failed);
        }
    }

    /** The answer, or empty after a transient failure. */
    public static <T> Optional<T> attempt(CompletableFuture<T> call) throws InterruptedException {
        try {
            return Optional.of(await(call));
        } catch (Failure failure) {
            if (!failure.isTransient()) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /** Repeats a call through transient failures, for as long as a cluster may take to recover. */
    public static <T> T insist(Supplier<CompletableFuture<T>> call) throws InterruptedException {
        return insist(call, PATIENCE, PAUSE);
    }

    /** Throws the last transient failure once {@code patience} is used up. */
    public static <T> T insist(Supplier<CompletableFuture<T>> call, Duration patience, Duration pause)
            throws InterruptedException {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        while (true) {
            try {
                return await(call.get());
            } catch (Failure failure) {
                if (!failure.isTransient() || System.nanoTime() - deadlineNs > 0) {
                    throw failure;
                }
                Thread.sleep(pause);
            }
        }
    }
}
