package dev.shardlog.indexer.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.Base;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one base back. Objects that have no sound {@link Twin} are checked by their files' checksums, and then get one. A put that
 * keeps failing is only reported: cleanup waits for this check, and a full bucket waits for cleanup.
 */
public final class BaseCheck {
    /** How closely it looks at objects that have a twin already. */
    public enum Depth {
        /** It sees that the twin exists. */
        NEW_OBJECTS(32 << 10),
        /** It reads both, and mends either from the other. */
        EVERY_BYTE(1 << 10);

        private final int bytesPerMilli;

        Depth(int bytesPerMilli) {
            this.bytesPerMilli = bytesPerMilli;
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(BaseCheck.class);
    private static final Duration PUT_PAUSE = Duration.ofSeconds(1);
    private static final Duration PUT_PATIENCE = Duration.ofSeconds(8);

    private final IndexerContext around;
    private final Loop loop;
    private final Bucket bucket;
    private final Base base;
    private final SnapshotObjects objects;
    private final Depth depth;
    private final Set<String> paired;
    private final BooleanSupplier hasRoom;

    /** Those of the packs that have been read, and whose last file has yet to pass. A worker adds them. */
    private final Map<String, Integer> checksums = new ConcurrentHashMap<>();

    private Optional<String> unstored = Optional.empty();

    /** @param paired the objects that need no look, to which it adds */
    public BaseCheck(IndexerContext around, Base base, Depth depth, Set<String> paired, BooleanSupplier hasRoom) {
        this.around = around;
        this.loop = around.loop();
        this.bucket = around.bucket();
        this.base = base;
        this.objects = new SnapshotObjects(around, base);
        this.depth = depth;
        this.paired = paired;
        this.hasRoom = hasRoom;
    }

    /** Fails unless a restore could read the base. Gives why some object is left with one copy, if one is. */
    public CompletableFuture<Optional<String>> run() {
        return objects.manifestAt(base.manifest())
                .thenCompose(manifest -> look(base.manifest())
                        .thenCompose(done -> pairManifest(manifest))
                        .thenCompose(done -> each(manifest.packKeys(), this::look))
                        .thenCompose(done -> pairPacks(manifest.files().stream()
                                .filter(file -> !paired.containsAll(packsOf(file)))
                                .toList())))
                .thenApply(done -> unstored);
    }

    private CompletableFuture<?> look(String key) {
        if (paired.contains(key)) {
            return Done.now();
        }
        CompletableFuture<Boolean> hasTwin = switch (depth) {
            case NEW_OBJECTS -> Twin.ifServed(bucket.get(Twin.keyOf(key), 0, 1)).thenApply(Optional::isPresent);
            case EVERY_BYTE ->
                withRoom(() -> compare(key))
                        .thenCompose(bytes -> rest(2L * bytes).thenApply(rested -> bytes > 0));
        };
        return hasTwin.thenApply(has -> has && paired.add(key));
    }

    /** Mends an object that differs from its twin. Gives its size, or 0 if it has no sound twin. */
    private CompletableFuture<Integer> compare(String key) {
        return Twin.read(bucket, key)
                .thenCompose(twin -> twin.map(sound -> Twin.ifServed(bucket.get(key))
                                .thenCompose(original -> {
                                    if (Arrays.equals(original.orElse(null), sound)) {
                                        return Done.now();
                                    }
                                    LOG.info("{} is put again from its twin", key);
                                    return put(key, sound);
                                })
                                .thenApply(done -> sound.length))
                        .orElseGet(() -> completedFuture(0)));
    }

    private CompletableFuture<Done> pairManifest(SnapshotManifest manifest) {
        return pair(
                base.manifest(), contents -> SnapshotManifest.decode(contents).equals(manifest));
    }

    private CompletableFuture<Done> pairPacks(List<SnapshotManifest.Entry> files) {
        PackReader reader = new PackReader(objects, around.chores(), files, new PackReader.Sink() {
            @Override
            public void begin(String key, byte[] pack) {
                checksums.put(key, Twin.checksum(key, pack));
            }

            @Override
            public void write(IndexFiles.Identity file, byte[] bytes, int offset, int length) {}
        });
        return repeat(
                () -> !reader.isDone(),
                () -> reader.readPack().thenCompose(this::rest).thenCompose(rested -> {
                    Set<String> unfinished =
                            reader.isDone() ? Set.of() : packsOf(reader.unread().getFirst());
                    return each(
                            checksums.keySet().stream()
                                    .filter(key -> !unfinished.contains(key))
                                    .toList(),
                            this::pairPack);
                }));
    }

    private CompletableFuture<Done> pairPack(String key) {
        Integer passed = checksums.remove(key);
        return pair(key, contents -> Objects.equals(passed, Twin.checksum(key, contents)));
    }

    /** A file may span more packs than the heap holds, so each is read again. */
    private CompletableFuture<Done> pair(String key, Predicate<byte[]> isWhatPassed) {
        return paired.contains(key)
                ? Done.now()
                : withRoom(() -> objects.get(key).thenCompose(contents -> {
                    if (!isWhatPassed.test(contents)) {
                        throw Failure.retryable(key + " differs between two reads");
                    }
                    return put(Twin.keyOf(key), Twin.encode(key, contents));
                }));
    }

    private CompletableFuture<Done> put(String key, byte[] contents) {
        if (!hasRoom.getAsBoolean()) {
            unstored = Optional.of("less than an eighth of the store is free");
            return Done.now();
        }
        // The next try would be the slow scrub's. Once one put has been given up, the others do not wait.
        long startNs = loop.nowNs();
        BooleanSupplier patient = () -> unstored.isEmpty() && !loop.hasElapsed(startNs, PUT_PATIENCE);
        CompletableFuture<Optional<byte[]>> readBack = loop.retry(PUT_PAUSE, patient, () -> bucket.put(key, contents))
                .thenCompose(done -> loop.retry(PUT_PAUSE, patient, () -> bucket.get(key)));
        return readBack.handle((stored, error) -> {
            if (error != null) {
                unstored = Optional.of(Failure.of(error).getMessage());
            } else if (!Arrays.equals(stored.orElse(null), contents)) {
                unstored = Optional.of("the bucket does not return what was put as " + key);
            }
            return Done.DONE;
        });
    }

    private static Set<String> packsOf(SnapshotManifest.Entry file) {
        return new SnapshotManifest(List.of(file)).packKeys();
    }

    private CompletableFuture<Done> rest(long bytes) {
        return loop.sleep(Duration.ofMillis(bytes / depth.bytesPerMilli));
    }

    /** For a pack and its twin. */
    private <T> CompletableFuture<T> withRoom(Supplier<CompletableFuture<T>> work) {
        return objects.packRoom()
                .take(2L * around.tuning().packBytes())
                .thenCompose(room -> work.get().whenComplete((result, error) -> room.release()));
    }

    private CompletableFuture<Done> each(Collection<String> keys, Function<String, CompletableFuture<?>> step) {
        Iterator<String> left = keys.stream().sorted().iterator();
        return repeat(left::hasNext, () -> step.apply(left.next()));
    }

    /** It stops once the base has expired, since a sweep may be deleting its objects. */
    private CompletableFuture<Done> repeat(BooleanSupplier hasMore, Supplier<CompletableFuture<?>> step) {
        CompletableFuture<Done> ended = new CompletableFuture<>();
        repeat(hasMore, step, ended);
        return ended;
    }

    private void repeat(BooleanSupplier hasMore, Supplier<CompletableFuture<?>> step, CompletableFuture<Done> ended) {
        if (around.metadata().state().versionOf(base.key()) == 0) {
            ended.completeExceptionally(Failure.conflict("the base has expired"));
        } else if (hasMore.getAsBoolean()) {
            loop.when(
                    step.get(), done -> loop.execute(() -> repeat(hasMore, step, ended)), ended::completeExceptionally);
        } else {
            ended.complete(Done.DONE);
        }
    }
}
