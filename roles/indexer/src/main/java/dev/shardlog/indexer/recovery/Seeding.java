package dev.shardlog.indexer.recovery;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.Partition;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.snapshot.Download;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotManifest;
import dev.shardlog.indexer.snapshot.SnapshotObjects;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills the folder of a partition that is being built with the snapshots of its parents: the partitions that have its shards
 * now. A parent without one has let cleanup pass nothing, so its shards start from the log.
 *
 * <p>Parents go on replacing their snapshots meanwhile. Each is taken as it is at its turn, and what has been fetched stays good,
 * since this node holds the log from its head.
 */
final class Seeding {
    private record Parent(Partition partition, Snapshot snapshot) {}

    private record Source(Parent parent, SnapshotManifest manifest) {}

    private final IndexerContext around;
    private final Worker worker;
    private final CheckedFolder folder;

    Seeding(IndexerContext around, Worker worker, CheckedFolder folder) {
        this.around = around;
        this.worker = worker;
        this.folder = folder;
    }

    /** Files that an earlier attempt left are kept. */
    CompletableFuture<Done> run(ClusterState state, Partition child) {
        List<CompletableFuture<Source>> sources = state.layout().parentsOf(child).stream()
                .flatMap(partition -> Stream.ofNullable(Snapshot.of(state, partition))
                        .map(snapshot -> new Parent(partition, snapshot)))
                .map(this::sourceOf)
                .toList();
        return Futures.all(sources).thenCompose(found -> download(new ArrayList<>(found)));
    }

    private CompletableFuture<Source> sourceOf(Parent parent) {
        return reporting(parent, objectsOf(parent).manifestOf(parent.snapshot()))
                .thenApply(manifest -> new Source(parent, manifest));
    }

    private CompletableFuture<Done> download(List<Source> sources) {
        CompletableFuture<Done> all = worker.run(() -> makeRoom(sources));
        for (int each = 0; each < sources.size(); each++) {
            int nth = each;
            all = all.thenCompose(before -> downloadLatest(sources, nth));
        }
        return all;
    }

    private CompletableFuture<Done> downloadLatest(List<Source> sources, int nth) {
        Parent newer = newerThan(sources.get(nth).parent());
        if (newer != null) {
            return sourceOf(newer)
                    .thenCompose(latest -> {
                        sources.set(nth, latest);
                        return worker.run(() -> keepOnlyFilesOf(sources));
                    })
                    .thenCompose(dropped -> download(sources, nth));
        }
        return download(sources, nth);
    }

    private CompletableFuture<Done> download(List<Source> sources, int nth) {
        Parent parent = sources.get(nth).parent();
        return reporting(
                        parent,
                        new Download(objectsOf(parent), worker, folder)
                                .add(sources.get(nth).manifest()))
                .exceptionallyCompose(
                        error -> Failure.of(error).kind() == Failure.Kind.GONE && newerThan(parent) != null
                                ? downloadLatest(sources, nth)
                                : CompletableFuture.failedFuture(error));
    }

    private @Nullable Parent newerThan(Parent parent) {
        Snapshot latest = Snapshot.of(around.metadata().state(), parent.partition());
        return latest == null || latest.manifest().equals(parent.snapshot().manifest())
                ? null
                : new Parent(parent.partition(), latest);
    }

    /** Parents that were split from one partition share files, so only what none of them has goes. */
    private Map<String, Long> keepOnlyFilesOf(List<Source> sources) throws IOException {
        Map<String, Long> lengths = new HashMap<>();
        sources.stream()
                .flatMap(source -> source.manifest().files().stream())
                .forEach(entry -> lengths.put(entry.file().name(), entry.file().length()));
        IndexFiles.keepOnly(folder, lengths.keySet());
        return lengths;
    }

    /** A full disk would stop the copies that serve. */
    private Done makeRoom(List<Source> sources) throws IOException {
        Map<String, Long> missing = keepOnlyFilesOf(sources);
        long needed = (long) ((Layout.ROOM_TO_BUILD - 1) * sum(missing));
        List.of(folder.listAll()).forEach(missing::remove);
        needed += sum(missing);
        long free = around.folders().freeBytes();
        if (free < needed) {
            throw Failure.retryable("a new partition needs %d MiB of disk, and %d are free"
                    .formatted(Math.ceilDiv(needed, 1 << 20), free >> 20));
        }
        return Done.DONE;
    }

    private static long sum(Map<String, Long> lengths) {
        return lengths.values().stream().mapToLong(Long::longValue).sum();
    }

    private SnapshotObjects objectsOf(Parent parent) {
        return new SnapshotObjects(around, parent.partition());
    }

    /** The parent's replicas replace a snapshot that is marked as damaged. */
    private <T> CompletableFuture<T> reporting(Parent parent, CompletableFuture<T> read) {
        return read.exceptionally(error -> {
            Failure failure = Failure.of(error);
            if (failure.kind() == Failure.Kind.GONE) {
                parent.snapshot().markDamaged(around, parent.partition(), failure);
            }
            throw failure;
        });
    }
}
