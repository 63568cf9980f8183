package dev.shardlog.indexer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.StoreOptions;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.store.Directory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a partition once, from the first source that is sound: the local files, those of a peer in this zone, the snapshot, the snapshot with which a peer
 * replaces a bad one, or the log if that still starts at 0. Its owner repeats {@link #attempt} until one succeeds.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** One read may have gone wrong by chance, and a download deletes what may be the best copy. */
    private static final int LOCAL_ATTEMPTS = 2;

    /** How long the log waits for a peer's snapshot, or for the store to return. Either is much quicker to open. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** About a minute's work. */
    private static final long MOST_REPLAYED = 2_000_000;

    private static final int MOST_SHARES = 16;

    private static final Duration PROBE_PAUSE = Duration.ofMillis(200);
    private static final Duration DOWNLOAD_AGAIN = Duration.ofSeconds(5);

    /** @param passedOver the manifest of a snapshot that could not be had, if the log stood in for it */
    record Opened(
            IndexStore store, Applier applier, @Nullable String passedOver) {}

    /** A snapshot that could not be had: since when, when it was last tried, and why not. */
    private record Miss(String manifest, long sinceNs, long lastNs, Failure why) {}

    private final IndexerContext around;
    private final Loop loop;
    private final Partition partition;
    private final Worker lane;
    private final long bufferBytes;
    private final Consumer<String> progress;
    private final PeerRecovery peers;
    private final FreshSeeds parents;

    /** Only the lane draws from it. */
    private final SplittableRandom seeds;

    private int localAttempts;
    private boolean replacedByPeer;
    private @Nullable Miss miss;

    /** @param tryLocal false if the local files are known to be older than the log */
    Recovery(
            IndexerContext around,
            Partition partition,
            Worker lane,
            long bufferBytes,
            boolean tryLocal,
            Consumer<String> progress) {
        this.around = around;
        this.loop = around.loop();
        this.partition = partition;
        this.lane = lane;
        this.bufferBytes = bufferBytes;
        this.progress = progress;
        this.peers = new PeerRecovery(around, partition, this::onFiles, this::folder, progress);
        this.parents = new FreshSeeds(around, partition);
        this.seeds = new SplittableRandom(loop.random().nextLong());
        this.localAttempts = tryLocal ? LOCAL_ATTEMPTS : 0;
    }

    /** Whether the machine has run out of something, which says nothing against the files. Java has only the words. */
    static boolean isShortage(String trouble) {
        return trouble.contains("No space left")
                || trouble.contains("quota exceeded")
                || trouble.contains("Too many open files");
    }

    static List<String> replicasUp(ClusterState state, Partition partition) {
        return state.layout().find(partition.id()).orElse(partition).replicas().stream()
                .filter(name -> Stream.ofNullable(state.members().get(name)).anyMatch(Member::up))
                .toList();
    }

    CompletableFuture<Opened> attempt() {
        // The sync also brings the type of every field that the files can hold.
        return (localAttempts > 0 ? peers.refresh() : completedFuture(false))
                .thenCompose(copied -> around.metadata().sync())
                .thenCompose(state -> fromLocalFiles(state)
                        .thenCompose(
                                local -> local.isPresent() ? replayedIfInherited(local.get(), state) : rebuild(state)));
    }

    /** Whether a peer's files took the place of lost ones, so that nothing read the snapshot. */
    boolean wasReplacedByPeer() {
        return replacedByPeer;
    }

    CompletableFuture<Done> deleteFiles() {
        return onFiles(() -> {
            IndexFiles.keepOnly(folder(), Set.of());
            return Done.DONE;
        });
    }

    /** Empty if there are none, or they are no good. */
    private CompletableFuture<Optional<Opened>> fromLocalFiles(ClusterState state) {
        if (localAttempts == 0) {
            return completedFuture(Optional.empty());
        }
        return onFiles(() -> {
                    CheckedFolder files = folder();
                    return IndexStore.exists(files)
                            ? Optional.of(open(verified(files, state), state, null))
                            : Optional.<Opened>empty();
                })
                .handle((opened, error) -> {
                    if (error != null) {
                        Failure failure = Failure.of(error);
                        if (isShortage(failure.getMessage()) || --localAttempts > 0) {
                            throw failure;
                        }
                        LOG.warn("partition {} will be rebuilt: {}", partition.id(), failure.getMessage());
                    }
                    localAttempts = 0;
                    return error == null ? opened : Optional.empty();
                });
    }

    /** Replicas of 0.2.0 could skip sound writes. While the whole log is there, and short, replaying it brings those back. */
    private CompletableFuture<Opened> replayedIfInherited(Opened local, ClusterState state) {
        long[] positions = local.store().positions();
        if (!local.store().isInherited() || Arrays.stream(positions).sum() > MOST_REPLAYED) {
            return completedFuture(local);
        }
        long startNs = loop.nowNs();
        return loop.retry(PROBE_PAUSE, () -> !loop.hasElapsed(startNs, PATIENCE), () -> probeLog(positions))
                .handle((whole, error) -> error == null)
                .thenCompose(whole -> !whole
                        ? completedFuture(local)
                        : onFiles(() -> {
                                    local.store().close();
                                    return Done.DONE;
                                })
                                .thenCompose(closed -> fromLog(state, null)));
    }

    /** Fails unless each shard that has reached a position can be read from its start. */
    private CompletableFuture<?> probeLog(long[] positions) {
        return Futures.all(IntStream.range(0, positions.length)
                .filter(slot -> positions[slot] > 0)
                .mapToObj(slot -> around.log().read(partition.shards().get(slot), 0, 1))
                .toList());
    }

    private CompletableFuture<Opened> rebuild(ClusterState state) {
        return fromPeer(state)
                .thenCompose(
                        borrowed -> borrowed.isPresent() ? completedFuture(borrowed.get()) : fromBucketOrLog(state));
    }

    private CompletableFuture<Optional<Opened>> fromPeer(ClusterState state) {
        return peers.replace(state).thenCompose(copied -> {
            if (!copied) {
                return completedFuture(Optional.empty());
            }
            localAttempts = 1;
            replacedByPeer = true;
            // The sync brings the type of every field that those newer files can hold.
            return around.metadata().sync().thenCompose(this::fromLocalFiles);
        });
    }

    private CompletableFuture<Opened> fromBucketOrLog(ClusterState state) {
        Snapshot snapshot = Snapshot.of(state, partition);
        if (state.layout().isBuilding(partition.id()) && (snapshot == null || snapshot.damaged())) {
            return parents.require(state).thenCompose(fresh -> fromParents(state));
        }
        if (snapshot == null) {
            // With no snapshot, no indexer has let cleanup pass position 0.
            return fromLog(state, null);
        }
        Miss last = miss != null && miss.manifest().equals(snapshot.manifest()) ? miss : null;
        if (last != null && last.why().kind() == Failure.Kind.GONE && !loop.hasElapsed(last.lastNs(), DOWNLOAD_AGAIN)) {
            return withoutSnapshot(state, snapshot, last);
        }
        if (last == null) {
            progress.accept("downloading its snapshot");
        }
        return fromSnapshot(state, snapshot).exceptionallyCompose(error -> {
            Failure failure = Failure.of(error);
            if (isShortage(failure.getMessage())) {
                throw failure;
            }
            if (failure.kind() == Failure.Kind.GONE) {
                snapshot.markDamaged(around, partition, failure.getMessage());
            }
            miss = new Miss(snapshot.manifest(), last == null ? loop.nowNs() : last.sinceNs(), loop.nowNs(), failure);
            return withoutSnapshot(state, snapshot, miss);
        });
    }

    private CompletableFuture<Opened> fromParents(ClusterState state) {
        progress.accept("building partition " + partition.id() + " from the snapshots of its shards");
        return onFiles(this::folder)
                .thenCompose(files -> new Seeding(around, this::onFiles, files)
                        .run(state, partition)
                        .thenCompose(seeded -> onFiles(() -> opened(IndexStore.regroup(files, options(state)), null))));
    }

    private CompletableFuture<Opened> fromSnapshot(ClusterState state, Snapshot snapshot) {
        return onFiles(this::folder)
                .thenCompose(files -> new Download(new SnapshotObjects(around, partition), this::onFiles, files)
                        .run(snapshot)
                        .thenCompose(downloaded -> onFiles(() -> openDownloaded(files, state, snapshot))));
    }

    /** Each file is as it was uploaded. If they read back so and still do not open, the snapshot is to blame, not the disk. */
    private Opened openDownloaded(CheckedFolder files, ClusterState state, Snapshot snapshot) throws IOException {
        Opened opened;
        try {
            opened = open(verified(files, state), state, null);
        } catch (IOException | RuntimeException trouble) {
            for (String name : files.listAll()) {
                if (!name.equals(IndexWriter.WRITE_LOCK_NAME)) {
                    files.verify(name);
                }
            }
            if (files.damage() != null) {
                throw trouble;
            }
            throw Snapshot.unusable("snapshot " + snapshot.manifest() + " does not open: " + trouble);
        }
        if (!Arrays.equals(opened.store().positions(), snapshot.positions())) {
            opened.store().close();
            throw Snapshot.unusable(snapshot.manifest() + " is the manifest of another snapshot");
        }
        return opened;
    }

    private CompletableFuture<Opened> withoutSnapshot(ClusterState state, Snapshot snapshot, Miss missed) {
        boolean hopeless = missed.why().kind() == Failure.Kind.GONE
                && replicasUp(state, partition).stream().allMatch(around.name()::equals);
        if (!hopeless && !loop.hasElapsed(missed.sinceNs(), PATIENCE)) {
            return failedFuture(missed.why());
        }
        return probeLog(snapshot.positions())
                .exceptionally(error -> {
                    throw Failure.retryable(missed.why().getMessage() + ", and the log cannot be read from its start: "
                            + Failure.of(error).getMessage());
                })
                .thenCompose(whole -> {
                    LOG.warn(
                            "partition {} will be rebuilt from the log: {}",
                            partition.id(),
                            missed.why().getMessage());
                    return fromLog(state, snapshot.manifest());
                });
    }

    private CompletableFuture<Opened> fromLog(ClusterState state, @Nullable String passedOver) {
        return deleteFiles().thenCompose(deleted -> onFiles(() -> open(folder(), state, passedOver)));
    }

    /** Opens it anew each time, since it may have been deleted. Nothing holds its lock, whose file may be damaged too. */
    private CheckedFolder folder() throws IOException {
        Directory disk = around.folders().open(partition.id());
        if (List.of(disk.listAll()).contains(IndexWriter.WRITE_LOCK_NAME)) {
            disk.deleteFile(IndexWriter.WRITE_LOCK_NAME);
        }
        return new CheckedFolder(disk, around.pages());
    }

    private CheckedFolder verified(CheckedFolder files, ClusterState state) throws IOException {
        IndexStore.verify(files, state.settings().id(), partition.shards());
        return files;
    }

    private Opened open(CheckedFolder files, ClusterState state, @Nullable String passedOver) throws IOException {
        try {
            return opened(IndexStore.open(files, options(state)), passedOver);
        } catch (IOException | RuntimeException trouble) {
            IOException damage = files.damage();
            if (damage != null) {
                throw damage;
            }
            throw trouble;
        }
    }

    private Opened opened(IndexStore store, @Nullable String passedOver) throws IOException {
        return new Opened(store, new Applier(partition, store, around.mappings()), passedOver);
    }

    private StoreOptions options(ClusterState state) {
        // A write's outcome must not depend on the layout, so a shard has the same room in every partition.
        long mostInShard = StoreOptions.MOST_DOCUMENTS / Math.min(state.shards().size(), MOST_SHARES);
        return new StoreOptions(
                state.settings().id(),
                partition.shards(),
                scope -> around.mappings().find(state, scope),
                seeds.nextLong(),
                2 * bufferBytes,
                around.tuning().changedBytes(bufferBytes),
                around.fields().mostFieldsInMerge(),
                mostInShard * partition.shards().size());
    }

    /** Files that are sound one by one, but do not belong together, can make Lucene throw anything. */
    private <T> CompletableFuture<T> onFiles(Callable<T> task) {
        return lane.run(() -> {
            try {
                return task.call();
            } catch (Failure expected) {
                throw expected;
            } catch (IOException | RuntimeException trouble) {
                throw Failure.retryable(trouble.toString());
            }
        });
    }
}
