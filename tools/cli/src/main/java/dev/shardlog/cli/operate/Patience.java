package dev.shardlog.cli.operate;

import dev.shardlog.bench.Calls;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Rides out an election or a restart. */
final class Patience {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Duration LIMIT = Duration.ofSeconds(60);

    private Patience() {}

    /** {@code consequence} tells the operator where things stand if the cluster stays silent. */
    static <T> T patiently(Supplier<CompletableFuture<T>> call, String consequence) throws InterruptedException {
        try {
            return Calls.insist(call, LIMIT, PAUSE);
        } catch (Failure failure) {
            throw failure.isTransient() ? Failure.unknown(failure.getMessage() + "; " + consequence) : failure;
        }
    }
}
