package dev.shardlog.objectlog.service;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One queue of requests to the bucket. It runs a bounded number at once, and tries each a few times. */
public final class BucketQueue implements Bucket {
    private static final int ATTEMPTS = 4;
    /** Each request is signed on the loop. Hundreds in one go would hold up appends and heartbeats. */
    private static final int STARTS_PER_TURN = 4;

    private static final int KEYS_PER_DELETE = 1000;
    private static final Duration PAUSE = Duration.ofMillis(20);

    private final Loop loop;
    private final Bucket bucket;
    private final int width;
    private final @Nullable Duration patience;
    private final Deque<Runnable> queued = new ArrayDeque<>();
    private int running;
    private int startedInTurn;

    /** The callers bound what is queued. */
    public BucketQueue(Loop loop, Bucket bucket, int width) {
        this(loop, bucket, width, null);
    }

    /** A request that has queued for longer than {@code patience} fails unsent, since its caller has given up. */
    public BucketQueue(Loop loop, Bucket bucket, int width, @Nullable Duration patience) {
        this.patience = patience;
        this.loop = loop;
        this.bucket = bucket;
        this.width = width;
    }

    public int queued() {
        return queued.size();
    }

    @Override
    public CompletableFuture<Done> put(String key, byte[] contents) {
        return submit(() -> bucket.put(key, contents));
    }

    @Override
    public CompletableFuture<Done> putInReserve(String key, byte[] contents) {
        return submit(() -> bucket.putInReserve(key, contents));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return submit(() -> bucket.get(key));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
        return submit(() -> bucket.get(key, offset, length));
    }

    @Override
    public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
        return submit(() -> bucket.page(prefix, startAfter, token));
    }

    @Override
    public CompletableFuture<Done> delete(List<String> keys) {
        return submit(() -> bucket.delete(keys));
    }

    /** Deletes any number of keys. */
    public CompletableFuture<?> deleteAll(Stream<String> keys) {
        return Futures.all(keys.gather(Gatherers.windowFixed(KEYS_PER_DELETE))
                .map(this::delete)
                .toList());
    }

    private <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> request) {
        CompletableFuture<T> result = new CompletableFuture<>();
        long queuedAtNs = loop.nowNs();
        queued.add(() -> {
            if (patience != null && loop.hasElapsed(queuedAtNs, patience)) {
                release();
                loop.execute(() -> result.completeExceptionally(
                        new Failure(Failure.Kind.OVERLOADED, "too many reads wait for the object store")));
            } else {
                attempt(request, 1, result);
            }
        });
        startQueued();
        return result;
    }

    private <T> void attempt(Supplier<CompletableFuture<T>> request, int number, CompletableFuture<T> result) {
        loop.when(
                request.get(),
                value -> {
                    release();
                    result.complete(value);
                },
                failure -> {
                    if (failure.isTransient() && number < ATTEMPTS) {
                        loop.schedule(
                                PAUSE.multipliedBy((long) number * number), () -> attempt(request, number + 1, result));
                    } else {
                        release();
                        result.completeExceptionally(Failure.unknown("the object store: " + failure.getMessage()));
                    }
                });
    }

    private void release() {
        running--;
        loop.execute(this::startQueued);
    }

    private void startQueued() {
        while (running < width && startedInTurn < STARTS_PER_TURN && !queued.isEmpty()) {
            if (startedInTurn++ == 0) {
                loop.execute(this::nextTurn);
            }
            running++;
            queued.remove().run();
        }
    }

    private void nextTurn() {
        startedInTurn = 0;
        startQueued();
    }
}
