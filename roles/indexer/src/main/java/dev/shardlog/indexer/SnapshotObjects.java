package dev.shardlog.indexer;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.query.Partition;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** Reads one partition's objects in the bucket, and tells a bad object, which is {@link Snapshot#unusable}, from an outage. */
final class SnapshotObjects {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(400);
    private static final int ATTEMPTS = 5;

    private final Loop loop;
    private final Bucket bucket;
    private final String prefix;

    SnapshotObjects(IndexerContext around, Partition partition) {
        this.loop = around.loop();
        this.bucket = around.bucket();
        this.prefix = Snapshot.keyOf(partition) + "/";
    }

    CompletableFuture<SnapshotManifest> manifestOf(Snapshot snapshot) {
        return get(snapshot.manifest()).thenApply(SnapshotManifest::decode);
    }

    /** A store that checks its objects answers with an error for a damaged one, every time, while it lists as usual. */
    CompletableFuture<byte[]> get(String key) {
        AtomicInteger attempts = new AtomicInteger();
        return loop.retry(RETRY_PAUSE, () -> attempts.incrementAndGet() < ATTEMPTS, () -> bucket.get(key))
                .exceptionallyCompose(error -> {
                    Failure failure = Failure.of(error);
                    if (!failure.isTransient() || failure.kind() == Failure.Kind.OVERLOADED) {
                        throw failure;
                    }
                    return bucket.listAll(key, "")
                            .thenCompose(answering -> bucket.get(key).exceptionally(again -> {
                                throw Snapshot.unusable("the store cannot read " + key + ": "
                                        + Failure.of(again).getMessage());
                            }));
                })
                .thenApply(found -> found.orElseThrow(() -> Snapshot.unusable("the store has no object " + key)));
    }

    CompletableFuture<List<Bucket.Item>> list() {
        return bucket.listAll(prefix, "");
    }

    /** Those of the files whose every byte lies in an object that the store lists now. */
    CompletableFuture<SnapshotManifest> stillStored(SnapshotManifest manifest) {
        if (manifest.files().isEmpty()) {
            return CompletableFuture.completedFuture(manifest);
        }
        return list().thenApply(items -> {
            Map<String, Long> sizes =
                    items.stream().collect(Collectors.toMap(Bucket.Item::key, Bucket.Item::size, Math::min));
            return new SnapshotManifest(manifest.files().stream()
                    .filter(entry -> entry.leastPackSizes().entrySet().stream()
                            .allMatch(pack -> sizes.getOrDefault(pack.getKey(), 0L) >= pack.getValue()))
                    .toList());
        });
    }
}
