package dev.shardlog.cli;

import dev.shardlog.client.api.HttpApi;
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
        long beganNs = System.nanoTime();
        while (true) {
            try {
                return HttpApi.await(call.get());
            } catch (Failure failure) {
                if (!failure.isPassing()) {
                    throw failure;
                }
                if (System.nanoTime() - beganNs > LIMIT.toNanos()) {
                    throw Failure.unknown(failure.getMessage() + "; " + consequence);
                }
                Thread.sleep(PAUSE);
            }
        }
    }
}
