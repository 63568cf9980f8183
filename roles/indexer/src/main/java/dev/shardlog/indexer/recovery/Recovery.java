package dev.shardlog.indexer.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Recoveries;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.StoreOptions;
import dev.shardlog.index.store.StoreOptions.FieldRoom;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.log.LogCheck;
import dev.shardlog.indexer.log.UnbrokenLog;
import dev.shardlog.indexer.resources.FieldMemory;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.snapshot.Download;
import dev.shardlog.indexer.snapshot.Lineage;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotObjects;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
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
import java.util.stream.Stream;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.store.Directory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a partition once, from the first source that is sound: the local files, an earlier checkpoint among them, those of a peer, the snapshot, the snapshot with which a peer
 * replaces a bad one, or the log if that still starts at 0. Its owner repeats {@link #attempt} until one succeeds.
 *
 * <p>No error proves that the local files are lost for good. So they are deleted only once another source is known to be sound, and are tried
 * again for as long as none is.
 */
public final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** One read may have gone wrong by chance, and a download takes far longer than another. */
    private static final int LOCAL_ATTEMPTS = 2;

    /** How long the log waits for a peer's snapshot, or for the store to return. Either is much quicker to open. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** About a minute's work. */
    private static final long MOST_REPLAYED = 2_000_000;

    private static final int MOST_SHARES = 16;

    private static final Duration DOWNLOAD_AGAIN = Duration.ofSeconds(5);
    private static final Duration LOCAL_AGAIN = Duration.ofSeconds(5);

    /** Finding out that fields do not fit takes reading all the files. */
    private static final Duration ROOM_AGAIN = Duration.ofSeconds(10);

    /** The label of a failure of this node's disk, which says nothing against the source. */
    private static final String OF_DISK = "disk";

    /** When to try the local files. */
    public enum Local {
        FIRST,
        /** They are sound, but a snapshot would be better. */
        LAST,
        /** They are sound, and may have documents that the snapshot lacks. */
        COMPARED,
        /** The log no longer reaches back to them. */
        NEVER
    }

    /** @param passedOver the manifest of a snapshot that could not be had, if the log stood in for it */
    public record Opened(
            IndexStore store, Applier applier, @Nullable String passedOver) {}

    /** A snapshot that could not be had: since when, when it was last tried, and why not. */
    private record Miss(String manifest, long sinceNs, long lastNs, Failure why) {}

    private final IndexerContext around;
    private final Loop loop;
    private final Partition partition;
    private final Worker worker;
    private final long bufferBytes;
    private final Consumer<String> progress;
    private final PeerRecovery peers;
    private final FreshSeeds parents;
    private final LogCheck log;
    private final Local local;

    /** Only the worker draws from it. */
    private final SplittableRandom seeds;

    /** Whether the local files are yet to be compared with the snapshot. It ends if they no longer open. */
    private boolean compares;

    private final FieldMemory.Opening fields;
    private boolean lackedRoom;
    private long endedNs;
    private int localAttempts;
    private long triedLocalNs;
    private String localTrouble = "";
    private boolean triedEarlier;
    private boolean replacedByPeer;
    private @Nullable Miss miss;

    public Recovery(
            IndexerContext around,
            Partition partition,
            Worker worker,
            long bufferBytes,
            Local local,
            Consumer<String> progress) {
        this.around = around;
        this.loop = around.loop();
        this.partition = partition;
        this.worker = worker;
        this.bufferBytes = bufferBytes;
        this.progress = progress;
        this.peers = new PeerRecovery(around, partition, this::onFiles, this::replacement, progress);
        this.parents = new FreshSeeds(around, partition);
        this.seeds = new SplittableRandom(loop.random().nextLong());
        this.log = new LogCheck(loop, around.log(), worker, partition.shards());
        this.local = local;
        this.fields = around.fields().new Opening();
        this.compares = local == Local.COMPARED;
        this.localAttempts = local == Local.FIRST ? LOCAL_ATTEMPTS : 0;
        this.triedLocalNs = loop.nowNs();
    }

    public static List<String> replicasUp(ClusterState state, Partition partition) {
        return state.layout().find(partition.id()).orElse(partition).replicas().stream()
                .filter(name -> Stream.ofNullable(state.members().get(name)).anyMatch(Member::up))
                .toList();
    }

    public CompletableFuture<Opened> attempt() {
        if (lackedRoom && !loop.hasElapsed(endedNs, ROOM_AGAIN)) {
            return failedFuture(Failure.retryable(FieldMemory.NO_ROOM));
        }
        return fromNewerOrFirstSource().whenComplete((opened, error) -> {
            lackedRoom = fields.end();
            endedNs = loop.nowNs();
        });
    }

    private CompletableFuture<Opened> fromNewerOrFirstSource() {
        CompletableFuture<Optional<Opened>> refreshed =
                localAttempts > 0 ? peers.refresh().thenCompose(this::openBorrowed) : completedFuture(Optional.empty());
        return refreshed.thenCompose(newer -> newer.isPresent() ? completedFuture(newer.get()) : fromFirstSource());
    }

    private CompletableFuture<Opened> fromFirstSource() {
        // The sync also brings the type of every field that the files can hold.
        return around.metadata()
                .sync()
                .thenCompose(state -> fromLocalFiles(state)
                        .thenCompose(own -> own.isPresent() ? completedFuture(own) : fromEarlierCheckpoint(state))
                        .thenCompose(own -> own.isPresent() ? replayedIfInherited(own.get(), state) : rebuild(state)));
    }

    /** Whether a peer's files took the place of lost ones, so that nothing read the snapshot. */
    public boolean wasReplacedByPeer() {
        return replacedByPeer;
    }

    /** Empty if there are none, or they are no good. */
    private CompletableFuture<Optional<Opened>> fromLocalFiles(ClusterState state) {
        if (localAttempts == 0) {
            return completedFuture(Optional.empty());
        }
        return onFiles(() -> {
                    CheckedFolder files = folder();
                    return IndexFiles.exists(files)
                            ? Optional.of(open(verified(files, state), options(state, fields::admitOwn), null))
                            : Optional.<Opened>empty();
                })
                .handle((opened, error) -> {
                    triedLocalNs = loop.nowNs();
                    if (error != null) {
                        Failure failure = Failure.of(error);
                        if (--localAttempts > 0) {
                            throw failure;
                        }
                        if (localTrouble.isEmpty()) {
                            LOG.warn("partition {} will be rebuilt: {}", partition.id(), failure.getMessage());
                        }
                        localTrouble = "; its own files do not open: " + failure.getMessage();
                    }
                    localAttempts = 0;
                    compares = false;
                    return error == null ? opened : Optional.empty();
                });
    }

    /**
     * Replicas of 0.2.0 could skip sound writes. While the whole log is there, and short, replaying it brings those back. But
     * one that comes back changes its document's version, and would undo a later write whose condition had held.
     */
    private CompletableFuture<Opened> replayedIfInherited(Opened own, ClusterState state) {
        if (!own.store().isInherited() || Arrays.stream(own.store().positions()).sum() > MOST_REPLAYED) {
            return completedFuture(own);
        }
        return log.readAll(MOST_REPLAYED, Recovery::isUnconditional)
                .handle((whole, error) -> error == null)
                .thenCompose(whole -> !whole
                        ? completedFuture(own)
                        : onFiles(() -> {
                                    own.store().close();
                                    return Done.DONE;
                                })
                                .thenCompose(closed -> startEmpty(state, null)));
    }

    private static boolean isUnconditional(LogRecord record) {
        Conditions conditions = Conditions.of(record.write());
        return conditions == null || conditions.check() == Conditions.Check.NONE;
    }

    /** It takes the snapshot's place, so it must be no older. Empty if there is no such checkpoint, or it does not open. */
    private CompletableFuture<Optional<Opened>> fromEarlierCheckpoint(ClusterState state) {
        if (localTrouble.isEmpty() || local != Local.FIRST || triedEarlier) {
            return completedFuture(Optional.empty());
        }
        triedEarlier = true;
        Snapshot snapshot = Snapshot.of(state, partition);
        long[] floors = snapshot == null ? new long[0] : snapshot.positions();
        return onFiles(() -> {
                    CheckedFolder files = folder();
                    if (!IndexFiles.verifyEarlier(files, state.settings().id(), partition.shards(), floors)) {
                        return Optional.<Opened>empty();
                    }
                    LOG.info("partition {} goes on from an earlier checkpoint of its own", partition.id());
                    return Optional.of(open(files, options(state, fields::admitOwn), null));
                })
                .exceptionally(error -> Optional.empty());
    }

    private CompletableFuture<Opened> rebuild(ClusterState state) {
        if (partition.shards().stream().anyMatch(shard -> state.hasPassedHead(around.name(), shard))) {
            // If the snapshot turns out damaged, the log is the last copy.
            throw Failure.retryable("it has yet to take back its hold on the log" + localTrouble);
        }
        return (compares ? completedFuture(Optional.<Replacement>empty()) : peers.replace(state))
                .thenCompose(this::openBorrowed)
                .thenCompose(borrowed -> {
                    replacedByPeer = borrowed.isPresent();
                    return borrowed.isPresent() ? completedFuture(borrowed.get()) : fromBucketOrLog(state);
                })
                .exceptionally(error -> {
                    if (local != Local.NEVER && loop.hasElapsed(triedLocalNs, LOCAL_AGAIN)) {
                        localAttempts = 1;
                    }
                    throw Failure.retryable(Failure.of(error).getMessage() + localTrouble);
                });
    }

    /** Empty if there is none, or it does not open. */
    private CompletableFuture<Optional<Opened>> openBorrowed(Optional<Replacement> borrowed) {
        if (borrowed.isEmpty()) {
            return completedFuture(Optional.empty());
        }
        Replacement newer = borrowed.get();
        // The sync brings the type of every field that those newer files can hold.
        return around.metadata()
                .sync()
                .thenCompose(state -> onFiles(() -> Optional.of(
                                commit(newer, open(verified(newer.files(), state), options(state, fields), null))))
                        .exceptionally(error -> {
                            LOG.warn(
                                    "a peer's files of partition {} do not open: {}",
                                    partition.id(),
                                    Failure.of(error).getMessage());
                            return Optional.empty();
                        }));
    }

    private static Opened commit(Replacement replacement, Opened opened) throws IOException {
        try {
            replacement.staging().commit();
            return opened;
        } catch (IOException | RuntimeException trouble) {
            opened.store().close();
            throw trouble;
        }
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
        return (compares ? comparedWith(state, snapshot) : fromSnapshot(state, snapshot, null))
                .exceptionallyCompose(error -> {
                    Failure failure = Failure.of(error);
                    if (failure.label().equals(OF_DISK)) {
                        throw failure;
                    }
                    if (failure.kind() == Failure.Kind.GONE) {
                        snapshot.markDamaged(around, partition, failure);
                    }
                    miss = new Miss(
                            snapshot.manifest(), last == null ? loop.nowNs() : last.sinceNs(), loop.nowNs(), failure);
                    return withoutSnapshot(state, snapshot, miss);
                });
    }

    private CompletableFuture<Opened> fromParents(ClusterState state) {
        progress.accept("building partition " + partition.id() + " from the snapshots of its shards");
        return onFiles(this::folder)
                .thenCompose(files -> new Seeding(around, this::onFiles, files)
                        .run(state, partition)
                        // It may have taken later snapshots, with fields that only a later state has.
                        .thenApply(seeded -> around.metadata().state())
                        .thenCompose(later ->
                                onFiles(() -> opened(IndexStore.regroup(files, options(later, fields)), null))));
    }

    /** If the snapshot has moved past the local files, they first have to catch up again. */
    private CompletableFuture<Opened> comparedWith(ClusterState state, Snapshot snapshot) {
        // Comparing needs none of their fields, so they give way to a snapshot that has found no room.
        FieldRoom room = lackedRoom ? wanted -> 0 : fields::admitCompared;
        return onFiles(() -> open(verified(folder(), state), options(state, room), null))
                .thenCompose(own -> {
                    if (Lineage.of(own.store(), snapshot) != Lineage.DIFFERS) {
                        return completedFuture(own);
                    }
                    return fromSnapshot(state, snapshot, own.store())
                            .whenComplete((opened, error) -> own.store().close());
                });
    }

    /** @param own null unless what it has beyond the snapshot is to be kept */
    private CompletableFuture<Opened> fromSnapshot(ClusterState state, Snapshot snapshot, @Nullable IndexStore own) {
        return onFiles(this::replacement)
                .thenCompose(into -> new Download(new SnapshotObjects(around, partition), this::onFiles, into.files())
                        .run(snapshot, around.folders(), into.staging())
                        .thenCompose(downloaded ->
                                onFiles(() -> commit(into, with(own, openDownloaded(into.files(), state, snapshot))))));
    }

    private static Opened with(@Nullable IndexStore own, Opened downloaded) throws IOException {
        try {
            if (own != null) {
                downloaded.store().takeSkipped(own);
            }
            return downloaded;
        } catch (IOException | RuntimeException trouble) {
            downloaded.store().close();
            throw trouble;
        }
    }

    /** Each file is as it was uploaded. If they read back so and still make no sense, the snapshot is to blame, not the disk. */
    private Opened openDownloaded(CheckedFolder files, ClusterState state, Snapshot snapshot) throws IOException {
        Opened opened;
        try {
            opened = open(verified(files, state), options(state, fields), null);
        } catch (IOException | RuntimeException trouble) {
            for (String name : files.listAll()) {
                if (!name.equals(IndexWriter.WRITE_LOCK_NAME)) {
                    files.verify(name);
                }
            }
            if (files.damage() != null || !IndexFiles.isOfContent(trouble)) {
                throw trouble;
            }
            throw Snapshot.unusable("snapshot " + snapshot.manifest() + " does not open: " + trouble);
        }
        if (!Arrays.equals(opened.store().positions(), snapshot.positions())) {
            opened.store().close();
            throw Snapshot.unusable(snapshot.manifest() + " is the manifest of another snapshot");
        }
        if (UnbrokenLog.hasLostAny(
                state,
                partition.shards(),
                snapshot.positions(),
                opened.applier().openedEpochs())) {
            opened.store().close();
            throw Snapshot.unusable("snapshot " + snapshot.manifest() + " has a write that the log has lost");
        }
        return opened;
    }

    private CompletableFuture<Opened> withoutSnapshot(ClusterState state, Snapshot snapshot, Miss missed) {
        boolean hopeless = missed.why().kind() == Failure.Kind.GONE
                && replicasUp(state, partition).stream().allMatch(around.name()::equals);
        if (!hopeless && !loop.hasElapsed(missed.sinceNs(), PATIENCE)) {
            return failedFuture(missed.why());
        }
        return log.probe(snapshot.positions())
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

    /** A replay takes long and may meet a hole, so files that might yet open wait until the whole log has been read. */
    private CompletableFuture<Opened> fromLog(ClusterState state, @Nullable String passedOver) {
        return onFiles(() -> IndexFiles.exists(folder()))
                .thenCompose(hasFiles -> hasFiles ? log.readAll() : Done.now())
                .thenCompose(sound -> startEmpty(state, passedOver));
    }

    private CompletableFuture<Opened> startEmpty(ClusterState state, @Nullable String passedOver) {
        return onFiles(() -> {
            CheckedFolder files = folder();
            IndexFiles.keepOnly(files, Set.of());
            return open(files, options(state, FieldRoom.ANY), passedOver);
        });
    }

    private CheckedFolder folder() throws IOException {
        return new CheckedFolder(disk(), around.pages());
    }

    private Replacement replacement() throws IOException {
        return Replacement.in(disk(), around.pages());
    }

    /** Opens it anew each time, since it may have been deleted. Nothing holds its lock, whose file may be damaged too. */
    private Directory disk() throws IOException {
        Directory disk = around.folders().open(partition.id());
        if (List.of(disk.listAll()).contains(IndexWriter.WRITE_LOCK_NAME)) {
            disk.deleteFile(IndexWriter.WRITE_LOCK_NAME);
        }
        return disk;
    }

    private CheckedFolder verified(CheckedFolder files, ClusterState state) throws IOException {
        IndexFiles.verify(files, state.settings().id(), partition.shards());
        return files;
    }

    private Opened open(CheckedFolder files, StoreOptions options, @Nullable String passedOver) throws IOException {
        try {
            return opened(IndexStore.open(files, options), passedOver);
        } catch (IOException | RuntimeException trouble) {
            IOException damage = files.damage();
            if (damage != null) {
                throw damage;
            }
            throw trouble;
        }
    }

    private Opened opened(IndexStore store, @Nullable String passedOver) throws IOException {
        if (Recoveries.of(around.metadata().state()).haveLost(store.metadataVersion())) {
            store.close();
            throw Failure.retryable("they were written by names and mappings that the recovered metadata may lack");
        }
        return new Opened(store, new Applier(partition, store, around.mappings()), passedOver);
    }

    /** A write's outcome must not depend on the layout, so a shard has the same room in every partition. */
    public static long mostDocuments(ClusterState state, List<Integer> shards) {
        return StoreOptions.MOST_DOCUMENTS / Math.min(state.shards().size(), MOST_SHARES) * shards.size();
    }

    private StoreOptions options(ClusterState state, FieldRoom fieldRoom) {
        return new StoreOptions(
                state.settings().id(),
                partition.shards(),
                scope -> around.mappings().find(state, scope),
                seeds.nextLong(),
                2 * bufferBytes,
                around.tuning().changedBytes(bufferBytes),
                around.fields().mostFieldsInMerge(),
                mostDocuments(state, partition.shards()),
                fieldRoom);
    }

    /** Files that are sound one by one, but do not belong together, can make Lucene throw anything. */
    private <T> CompletableFuture<T> onFiles(Callable<T> task) {
        return worker.run(() -> {
            try {
                return task.call();
            } catch (Failure expected) {
                throw expected;
            } catch (IOException | RuntimeException trouble) {
                throw Failure.retryable(trouble.toString()).as(OF_DISK);
            }
        });
    }
}
