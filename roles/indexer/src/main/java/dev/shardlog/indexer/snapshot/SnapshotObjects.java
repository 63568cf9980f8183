package dev.shardlog.indexer.snapshot;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Partition;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Reads and deletes one partition's objects in the bucket, and tells a bad object, which is {@link Snapshot#unusable}, from an outage. */
public final class SnapshotObjects {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(400);
    private static final int ATTEMPTS = 5;
    private static final int READS_AT_ONCE = 8;
    private static final int DELETES_PER_REQUEST = 1000;

    private final Loop loop;
    private final Bucket bucket;
    private final String prefix;
    private final MemoryQueue packRoom;
    private final boolean prefersTwins;

    public SnapshotObjects(IndexerContext around, Partition partition) {
        this(around, partition, false);
    }

    /** It reads each object's {@link Twin} first, since only that shows by itself whether it is sound. */
    public SnapshotObjects(IndexerContext around, Base base) {
        this(around, new Partition(base.partition(), base.shards(), List.of()), true);
    }

    private SnapshotObjects(IndexerContext around, Partition partition, boolean prefersTwins) {
        this.prefersTwins = prefersTwins;
        this.loop = around.loop();
        this.bucket = around.bucket();
        this.prefix = Snapshot.keyOf(partition) + "/";
        this.packRoom = around.memory().packs();
    }

    MemoryQueue packRoom() {
        return packRoom;
    }

    public CompletableFuture<SnapshotManifest> manifestOf(Snapshot snapshot) {
        return manifestAt(snapshot.manifest());
    }

    public CompletableFuture<SnapshotManifest> manifestAt(String key) {
        return readManifest(key).exceptionallyCompose(error -> {
            Failure failure = Failure.of(error);
            if (!prefersTwins || !Snapshot.isLost(failure)) {
                throw failure;
            }
            return Twin.isLost(bucket, key).thenApply(lost -> {
                throw lost ? failure : Snapshot.unreadable("the store has not served the twin of " + key);
            });
        });
    }

    private CompletableFuture<SnapshotManifest> readManifest(String key) {
        return get(key).thenApply(SnapshotManifest::decode).thenApply(manifest -> {
            // A sweep that went by another's manifest would delete this one's packs.
            if (!manifest.belongsAt(key)
                    || manifest.files().stream()
                            .anyMatch(entry -> !entry.upload().startsWith(prefix))) {
                throw Snapshot.unusable(key + " is the manifest of another snapshot");
            }
            return manifest;
        });
    }

    /** Their manifests and packs with their twins, read one base at a time. A base whose manifest is lost has no packs. */
    public static CompletableFuture<Set<String>> keysOf(IndexerContext around, List<Base> bases) {
        Set<String> keys = new HashSet<>();
        CompletableFuture<?> read = Done.now();
        for (Base base : bases) {
            Twin.bothKeys(base.manifest()).forEach(keys::add);
            read = read.thenCompose(before -> new SnapshotObjects(around, base)
                    .manifestAt(base.manifest())
                    .thenAccept(manifest -> Stream.concat(Stream.of(base.manifest()), manifest.packKeys().stream())
                            .flatMap(Twin::bothKeys)
                            .forEach(keys::add))
                    .exceptionally(error -> {
                        if (!Snapshot.isLost(Failure.of(error))) {
                            throw Failure.retryable(Failure.of(error).getMessage());
                        }
                        return null;
                    }));
        }
        return read.thenApply(all -> keys);
    }

    CompletableFuture<byte[]> get(String key) {
        CompletableFuture<Optional<byte[]>> twin =
                prefersTwins ? Twin.read(bucket, key) : CompletableFuture.completedFuture(Optional.empty());
        return twin.thenCompose(found ->
                found.map(CompletableFuture::completedFuture).orElseGet(() -> read(key, () -> bucket.get(key))));
    }

    /** Reads a byte of each, since a listing may be late. */
    public CompletableFuture<Done> requireAll(Set<String> keys) {
        CompletableFuture<Done> all = Done.now();
        for (List<String> some : keys.stream()
                .sorted()
                .gather(Gatherers.windowFixed(READS_AT_ONCE))
                .toList()) {
            all = all.thenCompose(before -> Futures.all(some.stream()
                            .map(key -> read(key, () -> bucket.get(key, 0, 1)))
                            .toList()))
                    .thenApply(found -> Done.DONE);
        }
        return all;
    }

    /** A store that checks its objects answers with an error for a damaged one, every time, while it lists as usual. */
    private CompletableFuture<byte[]> read(String key, Supplier<CompletableFuture<Optional<byte[]>>> get) {
        AtomicInteger attempts = new AtomicInteger();
        return loop.retry(RETRY_PAUSE, () -> attempts.incrementAndGet() < ATTEMPTS, get)
                .exceptionallyCompose(error -> {
                    Failure failure = Failure.of(error);
                    if (!failure.isTransient() || failure.kind() == Failure.Kind.OVERLOADED) {
                        throw failure;
                    }
                    return bucket.listAll(key, "")
                            .thenCompose(answering -> get.get().exceptionally(again -> {
                                throw Snapshot.unreadable("the store cannot read " + key + ": "
                                        + Failure.of(again).getMessage());
                            }));
                })
                .thenApply(found -> found.orElseThrow(() -> Snapshot.unusable("the store has no object " + key)));
    }

    public CompletableFuture<List<Bucket.Item>> list() {
        return bucket.listAll(prefix, "");
    }

    public CompletableFuture<?> delete(Stream<String> keys) {
        return Futures.all(keys.gather(Gatherers.windowFixed(DELETES_PER_REQUEST))
                .map(bucket::delete)
                .toList());
    }
}
