package dev.shardlog.objectlog.service;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Stores objects that replace others. The old ones may go only once any reader would find the new one, and it is sound. */
public final class VerifiedPuts {
    private static final Duration LISTING_PAUSE = Duration.ofSeconds(1);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private final Loop loop;
    private final Bucket store;
    private final Worker worker;

    public VerifiedPuts(Loop loop, Bucket store, Worker worker) {
        this.loop = loop;
        this.store = store;
        this.worker = worker;
    }

    /**
     * Gives whether the object is listed, and has been read back whole. One that reads back wrong is deleted.
     *
     * @param persists whether to repeat a step that has failed. A caller that starts anew under another key must, since this one may be stored
     */
    public CompletableFuture<Boolean> put(String key, byte[] contents, BooleanSupplier persists) {
        return loop.retry(RETRY_PAUSE, persists, () -> store.put(key, contents))
                .thenCompose(done -> loop.retry(RETRY_PAUSE, persists, () -> awaitListing(key))
                        .thenCombine(
                                loop.retry(RETRY_PAUSE, persists, () -> readsBack(key, contents)),
                                (listed, sound) -> sound))
                .thenCompose(sound -> sound
                        ? completedFuture(true)
                        : store.delete(List.of(key)).thenApply(done -> false));
    }

    private CompletableFuture<Boolean> readsBack(String key, byte[] contents) {
        return store.get(key)
                .thenCompose(stored -> worker.run(() -> stored.isPresent() && Arrays.equals(stored.get(), contents)));
    }

    private CompletableFuture<Done> awaitListing(String key) {
        return store.isListed(key)
                .thenCompose(listed -> listed
                        ? Done.now()
                        : loop.sleep(LISTING_PAUSE)
                                .thenCompose(done -> store.get(key, 0, 1))
                                .thenCompose(start -> start.isEmpty()
                                        ? failedFuture(new Failure(Failure.Kind.GONE, key + " has gone"))
                                        : awaitListing(key)));
    }
}
