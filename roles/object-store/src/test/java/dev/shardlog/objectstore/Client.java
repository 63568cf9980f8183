package dev.shardlog.objectstore;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.host.EventLoop;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** An {@link S3Bucket} on its own loop, called from a test's thread. */
final class Client implements AutoCloseable {
    private final EventLoop loop = new EventLoop("client", Throwable::printStackTrace);
    final S3Bucket bucket;

    Client(BucketConfig config, String cluster) {
        this(config, cluster, Duration.ofSeconds(30));
    }

    Client(BucketConfig config, String cluster, Duration timeout) {
        bucket = new S3Bucket(loop, config, cluster, timeout);
    }

    <T> CompletableFuture<T> start(Function<Bucket, CompletableFuture<T>> call) {
        return CompletableFuture.<Bucket>completedFuture(bucket).thenComposeAsync(call, loop);
    }

    <T> T await(Function<Bucket, CompletableFuture<T>> call) {
        try {
            return start(call).join();
        } catch (CompletionException error) {
            throw Failure.of(error);
        }
    }

    Optional<byte[]> get(String key) {
        return await(any -> bucket.get(key));
    }

    Optional<byte[]> get(String key, long offset, int length) {
        return await(any -> bucket.get(key, offset, length));
    }

    /** Repeats the call through transient failures, as every real caller does. */
    <T> T insist(Function<Bucket, CompletableFuture<T>> call) {
        return await(any -> loop.retry(Duration.ofMillis(50), () -> true, () -> call.apply(bucket)));
    }

    @Override
    public void close() {
        bucket.close();
        loop.close();
    }
}
