package dev.shardlog.indexer.snapshot;

import static dev.shardlog.query.messages.ReplayMessages.UNREADABLE;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.Stored;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata's pointer to a partition's newest snapshot. Each one replaces the last by compare-and-set, and covers
 * at least as much of every shard.
 *
 * @param manifest the key of its {@link SnapshotManifest} in the bucket
 * @param damaged whether a download, an upload or a scrub found an object lost or wrong, so that the next upload must be a whole one.
 *     {@link SnapshotPointers} reads it by name
 * @param unreadable whether it counts as damaged only because the store failed to serve an object, which may yet be sound
 * @param lineage that of its files; null if an earlier release uploaded it
 * @param documents how many its files hold, for choosing between two lineages
 * @param renewedMillis the elapsed time of the last upload that inherited no pack with several files. Such packs keep the bytes of files that have gone
 * @param segments a digest of its segments' ids if it was such an upload itself, and otherwise 0
 */
public record Snapshot(
        String uploader,
        String manifest,
        long[] positions,
        boolean damaged,
        boolean unreadable,
        @Nullable String lineage,
        long documents,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long renewedMillis,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long segments) {
    public static final String PREFIX = SnapshotPointers.PREFIX;

    private static final Logger LOG = LoggerFactory.getLogger(Snapshot.class);

    /** The key in the metadata. With a slash, it is also the prefix of the partition's objects. */
    static String keyOf(Partition partition) {
        return SnapshotPointers.keyOf(partition);
    }

    public static @Nullable Snapshot of(ClusterState state, Partition partition) {
        Stored stored = state.values().get(keyOf(partition));
        return stored == null ? null : Wire.decode(stored.bytes(), Snapshot.class);
    }

    /** The objects of every partition's snapshot and of every base, as far as this bucket has its manifest. It needs no listing. */
    public static CompletableFuture<List<String>> objectKeys(ClusterState state, Bucket bucket) {
        return Futures.all(Stream.concat(
                                usableManifests(state),
                                Bases.of(state).all().stream().map(Base::manifest))
                        .map(manifest -> keysOf(manifest, bucket))
                        .toList())
                .thenApply(keys -> keys.stream()
                        .flatMap(Function.identity())
                        .distinct()
                        .sorted()
                        .toList());
    }

    /** Those of the partitions' snapshots that may be sound. */
    static Stream<String> usableManifests(ClusterState state) {
        return state.values(PREFIX).values().stream()
                .map(stored -> Wire.decode(stored.bytes(), Snapshot.class))
                .filter(snapshot -> !snapshot.damaged || snapshot.unreadable)
                .map(Snapshot::manifest);
    }

    /** A manifest's key and those of its packs, without twins. Empty if the bucket lacks it, or it is damaged. */
    public static CompletableFuture<Optional<Set<String>>> objectsOf(String manifest, Bucket bucket) {
        return bucket.get(manifest)
                .thenApply(found -> found.<Set<String>>map(bytes -> {
                    Set<String> keys =
                            new TreeSet<>(SnapshotManifest.decode(bytes).packKeys());
                    keys.add(manifest);
                    return keys;
                }))
                .exceptionally(error -> {
                    if (!isLost(Failure.of(error))) {
                        throw Failure.of(error);
                    }
                    return Optional.empty();
                });
    }

    /** A damaged manifest must not stop the others' objects from being found. */
    private static CompletableFuture<Stream<String>> keysOf(String manifest, Bucket bucket) {
        return Twin.read(bucket, manifest)
                .thenCompose(twin -> twin.isPresent() ? CompletableFuture.completedFuture(twin) : bucket.get(manifest))
                .thenApply(found -> found.map(
                                bytes -> SnapshotManifest.decode(bytes).packKeys())
                        .orElse(Set.of()))
                .exceptionally(error -> {
                    if (!isLost(Failure.of(error))) {
                        throw Failure.of(error);
                    }
                    return Set.of();
                })
                .thenApply(packs ->
                        Stream.concat(Stream.of(manifest), packs.stream()).flatMap(Twin::bothKeys));
    }

    /** Points the metadata at this snapshot, unless the pointer or {@link SnapshotPointers#MOVES} has left these versions. */
    public Command.Put replacing(Partition partition, long version, long moves) {
        String key = keyOf(partition);
        return new Command.Put(
                Map.of(key, version, SnapshotPointers.MOVES, moves), Map.of(key, Wire.encode(this)), List.of());
    }

    /** Has the next upload be a whole one, unless this snapshot is no longer the partition's. */
    public void markDamaged(IndexerContext around, Partition partition, Failure why) {
        ClusterState state = around.metadata().state();
        Snapshot current = of(state, partition);
        if (current != null && !current.damaged && current.manifest.equals(manifest)) {
            Snapshot marked = asDamaged(why);
            LOG.warn("{}: {}", marked.trouble(partition), why.getMessage());
            around.loop()
                    .detach(around.metadata()
                            .commit(Command.Put.replacing(state, keyOf(partition), Wire.encode(marked))));
        }
    }

    /** What is wrong with a snapshot that is marked as damaged, in the same words for the log and for health. */
    public String trouble(Partition partition) {
        return "the snapshot of partition " + partition.id()
                + (unreadable ? " could not be read from" : " is damaged in") + " the bucket";
    }

    private Snapshot asDamaged(Failure why) {
        return new Snapshot(
                uploader,
                manifest,
                positions,
                true,
                why.label().equals(UNREADABLE),
                lineage,
                documents,
                renewedMillis,
                segments);
    }

    /** Says that an object is absent or wrong, which is also how a snapshot looks once a newer one has replaced it. */
    public static Failure unusable(String why) {
        return new Failure(Failure.Kind.GONE, why);
    }

    /** Whether a failure shows that an object will never be read again. */
    public static boolean isLost(Failure failure) {
        return failure.kind() == Failure.Kind.GONE && !failure.label().equals(UNREADABLE);
    }

    /** Says that the store answers, but not with this object. Stores say the same when they are busy and when it is damaged. */
    static Failure unreadable(String why) {
        return unusable(why).as(UNREADABLE);
    }

    /** 0 if there is none yet. */
    public static long versionOf(ClusterState state, Partition partition) {
        return state.versionOf(keyOf(partition));
    }

    /** Every object of an upload that means to replace this version has a key that starts so. Keys sort by version. */
    public static String uploadsAfter(Partition partition, long version) {
        return keyOf(partition) + "/%016x".formatted(version);
    }
}
