package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Copies a cluster's objects to another bucket. It reads each twice, stores it, and reads it back. It knows no checksums, so its callers
 * make a {@link ReadBack} of the data. It deletes nothing from the source, and can be repeated.
 */
public final class BucketCopy {
    private static final int ATTEMPTS = 8;
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(5);
    private static final String SCRATCH = "move-bucket";

    private final Loop loop;
    private final Bucket source;
    private final Bucket target;
    private final int atOnce;
    private final Set<String> visited = new HashSet<>();
    private long copiedBytes;

    /** @param atOnce how many objects it may have in hand */
    public BucketCopy(Loop loop, Bucket source, Bucket target, int atOnce) {
        this.atOnce = atOnce;
        this.loop = loop;
        this.source = source;
        this.target = target;
    }

    public long copiedBytes() {
        return copiedBytes;
    }

    /** Fails unless the target passes the trial that nodes make. */
    public CompletableFuture<Done> tryTarget() {
        return tryTarget(SCRATCH);
    }

    /** @param node the name of the only node that makes this trial */
    public CompletableFuture<Done> tryTarget(String node) {
        return new BucketTrial(loop, target, node).run().exceptionally(error -> {
            throw Failure.invalid(
                    "the new bucket is unfit: " + Failure.of(error).getMessage());
        });
    }

    /** Whether the two are one bucket, under whatever names. It fails if the endpoints of either lead to several. */
    public CompletableFuture<Boolean> isOneBucket() {
        return proveEndpoints(source)
                .thenCompose(proved -> proveEndpoints(target))
                .thenCompose(proved ->
                        withMarker(source, key -> retry(() -> target.get(key)).thenApply(Optional::isPresent)));
    }

    /** Fails if the target's endpoints lead to several buckets. One that is silent is not used again, so it is for a short-lived client. */
    public CompletableFuture<?> proveTarget() {
        return proveEndpoints(target);
    }

    /** One that does not answer is not used. */
    private CompletableFuture<List<Done>> proveEndpoints(Bucket bucket) {
        return withMarker(
                bucket,
                key -> Futures.all(bucket.endpoints().stream()
                        .map(endpoint -> endpoint.alone().get(key).handle((found, silence) -> {
                            endpoint.use().accept(silence == null);
                            if (silence == null && found.isEmpty()) {
                                throw Failure.conflict(
                                        "nothing was moved, because these endpoints do not all show the same bucket: "
                                                + bucket.endpoints().stream()
                                                        .map(Bucket.Endpoint::name)
                                                        .toList());
                            }
                            return Done.DONE;
                        }))
                        .toList()));
    }

    /**
     * Copies what the source lists, until it lists nothing new. A node that still cleans up there lists an object's
     * replacement before it deletes the object, so no block slips between two passes.
     *
     * @param isStillWritten keys that may keep coming, and so are no reason for another pass
     */
    public CompletableFuture<Done> copyListed(Predicate<String> isStillWritten) {
        return awaitListings(source)
                .thenCompose(done -> pass(isStillWritten))
                .thenCompose(done -> awaitListings(target));
    }

    /** The same, without waiting for listings. */
    public CompletableFuture<Done> pass(Predicate<String> isStillWritten) {
        return retry(() -> source.listAll("", "")).thenCompose(items -> {
            List<String> keys = items.stream()
                    .map(Bucket.Item::key)
                    .filter(key ->
                            !visited.contains(key) && !BucketTrial.isScratch(key) && !key.startsWith(MoveMarks.PREFIX))
                    .toList();
            return copyAll(keys)
                    .thenCompose(done -> keys.stream().allMatch(isStillWritten) ? Done.now() : pass(isStillWritten));
        });
    }

    /** Copies those of these objects that still exist, and that it has not met before. */
    public CompletableFuture<List<Done>> copyAll(List<String> keys) {
        List<String> unmet = keys.stream().filter(key -> !visited.contains(key)).toList();
        visited.addAll(keys);
        return copyEach(unmet, stored -> {});
    }

    /** Copies those of these objects that still exist, and tells of each once the target has returned it. */
    public CompletableFuture<List<Done>> copyEach(List<String> keys, Consumer<String> stored) {
        return each(keys, key -> copy(key, stored));
    }

    /** Copies those of these objects that still exist, and that the target lacks. What it has may be sounder than the source by now. */
    public CompletableFuture<List<Done>> copyMissing(List<String> keys) {
        return each(
                keys,
                key -> unlessUnserved(target.get(key, 0, 1).thenApply(Optional::isPresent), true)
                        .thenCompose(isThere -> isThere ? Done.now() : copy(key, stored -> {})));
    }

    private static CompletableFuture<Boolean> unlessUnserved(CompletableFuture<Boolean> look, boolean otherwise) {
        return look.exceptionally(error -> {
            var _ = Failure.of(error);
            return otherwise;
        });
    }

    private CompletableFuture<List<Done>> each(List<String> keys, Function<String, CompletableFuture<Done>> step) {
        Queue<String> left = new ArrayDeque<>(keys);
        List<CompletableFuture<Done>> workers =
                Stream.generate(CompletableFuture<Done>::new).limit(atOnce).toList();
        workers.forEach(finished -> drain(left, step, finished));
        return Futures.all(workers);
    }

    private void drain(
            Queue<String> left, Function<String, CompletableFuture<Done>> step, CompletableFuture<Done> finished) {
        String key = left.poll();
        if (key == null) {
            finished.complete(Done.DONE);
        } else {
            loop.when(retry(() -> step.apply(key)), done -> drain(left, step, finished), failure -> {
                left.clear();
                finished.completeExceptionally(
                        new Failure(failure.kind(), "cannot copy " + key + ": " + failure.getMessage()));
            });
        }
    }

    private CompletableFuture<Done> copy(String key, Consumer<String> stored) {
        return readTwice(key)
                .thenCompose(found -> found.isEmpty()
                        ? Done.now()
                        : store(key, found.get()).thenApply(done -> {
                            stored.accept(key);
                            return done;
                        }));
    }

    private CompletableFuture<Optional<byte[]>> readTwice(String key) {
        return source.get(key)
                .thenCompose(first -> first.isEmpty()
                        ? completedFuture(first)
                        : source.get(key).thenApply(second -> {
                            if (second.isPresent() && !Arrays.equals(first.get(), second.get())) {
                                throw Failure.unknown("two reads of it differ");
                            }
                            return second.isPresent() ? first : second;
                        }));
    }

    private CompletableFuture<Done> store(String key, byte[] contents) {
        Supplier<CompletableFuture<Boolean>> isStored =
                () -> target.get(key).thenApply(stored -> Arrays.equals(stored.orElse(null), contents));
        // A store may refuse to serve a damaged or cold object, which a put mends.
        return unlessUnserved(isStored.get(), false)
                .thenCompose(already -> already
                        ? completedFuture(true)
                        : target.put(key, contents).thenCompose(done -> isStored.get()))
                .thenApply(stored -> {
                    if (!stored) {
                        throw Failure.unknown("the new bucket does not return what was put");
                    }
                    copiedBytes += contents.length;
                    return Done.DONE;
                });
    }

    /** Waits until listings show a new object, and as long again, since they may show older ones later. */
    private CompletableFuture<Done> awaitListings(Bucket bucket) {
        long startNs = loop.nowNs();
        return withMarker(
                        bucket,
                        key -> loop.retry(
                                PAUSE,
                                () -> !loop.hasElapsed(startNs, LISTING_TIMEOUT),
                                () -> requireListed(bucket, key)))
                .thenCompose(done -> loop.sleep(Duration.ofNanos(loop.nowNs() - startNs)));
    }

    static CompletableFuture<Done> requireListed(Bucket bucket, String key) {
        return bucket.isListed(key)
                .thenCompose(listed -> listed
                        ? Done.now()
                        : CompletableFuture.failedFuture(Failure.retryable("listings leave out " + key)));
    }

    private <T> CompletableFuture<T> withMarker(Bucket bucket, Function<String, CompletableFuture<T>> use) {
        String key = BucketTrial.prefixOf(SCRATCH)
                + HexFormat.of().toHexDigits(loop.random().nextLong());
        return retry(() -> bucket.putInReserve(key, new byte[1]))
                .thenCompose(done -> use.apply(key))
                .whenComplete((result, error) -> loop.detach(bucket.delete(List.of(key))));
    }

    private <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> attempt) {
        int[] left = {ATTEMPTS};
        return loop.retry(PAUSE, () -> --left[0] > 0, attempt);
    }
}
