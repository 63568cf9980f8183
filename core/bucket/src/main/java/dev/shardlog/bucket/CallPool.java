package dev.shardlog.bucket;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/** Threads and connections for calls to the store. A call queues only behind those of its own pool. */
final class CallPool implements AutoCloseable {
    private final ExecutorService caller;
    private final CompletableFuture<S3Clients> clients;

    /** How many are under way. Only the loop uses it. */
    int calls;

    CallPool(String name, BucketConfig config, String root, int maxConnections, Duration timeout) {
        caller = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
        clients = CompletableFuture.supplyAsync(() -> new S3Clients(config, root, maxConnections, timeout), caller);
    }

    <T> CompletableFuture<T> call(int endpoint, Function<S3AsyncClient, CompletableFuture<T>> request) {
        return clients.thenComposeAsync(built -> built.get(endpoint).call(request, caller), caller);
    }

    @Override
    public void close() {
        // They may have failed to be built, which each call has been told.
        caller.execute(() -> {
            var _ = clients.thenAccept(S3Clients::close);
        });
        caller.shutdown();
    }
}
