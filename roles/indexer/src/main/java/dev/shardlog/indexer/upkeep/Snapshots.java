package dev.shardlog.indexer.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.CleanupFailures;
import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.backends.AcceptedLosses;
import dev.shardlog.index.store.ErasureClock;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.replica.Replica;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.segments.Positions;
import dev.shardlog.indexer.snapshot.Lineage;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotManifest;
import dev.shardlog.indexer.snapshot.SnapshotObjects;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one partition is committed locally, when it is uploaded and by whom, and what may be deleted.
 *
 * <p>Whoever uploaded last goes on doing so, because its files match the snapshot's. The others step in one by one if
 * that one is down or late. Two at once are safe: one pointer wins, and the other upload becomes an orphan.
 */
public final class Snapshots {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
    private static final long LEAST_PERIOD_MILLIS = 5_000;
    private static final long LEAD_MILLIS = 1_000;
    private static final long MOST_PERIOD_MILLIS = 300_000;
    /** Large uploads are spaced out up to this, which still lets cleanup follow within 30 s. */
    private static final long MOST_STRETCHED_MILLIS = 18_000;

    private static final long EASY_BYTES_PER_MILLI = 4_000;
    /** After this long without writes, all partitions may well get their next ones together. */
    private static final Duration PAUSE = Duration.ofSeconds(3);

    private static final double LEAST_SHARE_OF_PERIOD = 0.8;
    private static final int STAND_BY_PERIODS = 4;
    /** Gives a download of the snapshot before some time to finish. One that is too slow starts on the new one. */
    private static final Duration SWEEP_DELAY = Duration.ofSeconds(10);

    private static final Duration COMMIT_PAUSE = Duration.ofSeconds(1);
    private static final int FAILED_UPLOADS_TO_REPORT = 2;

    private final IndexerContext around;
    private final Loop loop;
    private final Partition partition;
    private final SnapshotObjects objects;
    private final CleanupFailures cleanup;
    private final CheckpointPace pace;
    private final SyncedCheckpoint synced;
    private final Exposure exposure;

    /** The keys of uploads that failed before they were proposed. They could take the room that the next one needs. */
    private final Set<String> abandoned = new TreeSet<>();

    private long version = -1;
    private @Nullable Snapshot current;
    private Set<String> knownBases = Set.of();
    private long waitingSinceNs;
    private long usefulNs;
    private long lastUploadBytes;

    /** How much of its period the usual uploader waits. Partitions that all uploaded at once would starve the log. */
    private double shareOfPeriod;

    private boolean urgent;

    /** The first id of the partitions that were last seen being built, and how far this one had come by then. */
    private int buildId = -1;

    private long[] appliedAtBuild = {};
    private boolean wantedAsSeed;
    private boolean uploading;
    private int failedUploads;
    private String lastFailure = "";

    public Snapshots(IndexerContext around, Partition partition) {
        this.around = around;
        this.loop = around.loop();
        this.partition = partition;
        this.cleanup = new CleanupFailures(around.loop());
        this.objects = new SnapshotObjects(around, partition);
        this.pace = new CheckpointPace(loop);
        this.synced = new SyncedCheckpoint(around, partition.id());
        this.exposure = new Exposure(loop, partition.shards());
        this.usefulNs = loop.nowNs() - PAUSE.toNanos();
    }

    public void tick(Replica replica) {
        ClusterState state = around.metadata().state();
        if (Snapshot.versionOf(state, partition) != version) {
            noteNewSnapshot(state);
            // Others' snapshots may come more often than its turn, which must not put off the one that they need.
            if (!urgent || Lineage.of(replica.store(), current) != Lineage.LEADS) {
                waitingSinceNs = loop.nowNs();
            }
        }
        sweepIfBaseHasGone(state);
        long periodMillis = Math.clamp(state.settings().retentionMillis(), LEAST_PERIOD_MILLIS, MOST_PERIOD_MILLIS);
        commitIfDue(replica, Duration.ofMillis(periodMillis));
        long[] covered = current == null ? new long[partition.shards().size()] : current.positions();
        exposure.tick(
                state,
                isDamaged() ? new long[covered.length] : covered,
                replica.applied(),
                replica.lag().isLagging() ? replica.lag().stalenessMillis() : 0);
        // A split or a join of partitions waits for the first snapshots of the new ones.
        urgent = Lineage.of(replica.store(), current) == Lineage.LEADS
                || (current == null && state.layout().isBuilding(partition.id()))
                || hasLastCopy(state, covered, replica.applied());
        wantedAsSeed = isOlderThanBuild(state.layout(), replica, covered);
        boolean useful = isDamaged()
                || urgent
                || !Arrays.equals(replica.applied(), covered)
                || mayHoldDeleted(state, replica.store());
        if (useful) {
            if (loop.hasElapsed(usefulNs, PAUSE)) {
                shareOfPeriod = loop.random().nextDouble();
            }
            usefulNs = loop.nowNs();
        }
        if (EnumSet.of(Lineage.FOLLOWS, Lineage.DIFFERS).contains(Lineage.of(replica.store(), current))
                || !useful
                || !Positions.reach(replica.applied(), covered)) {
            waitingSinceNs = loop.nowNs();
        } else if (!uploading
                && !replica.frontier().hasSkipped()
                && loop.hasElapsed(waitingSinceNs, waitBeforeUpload(state, periodMillis))) {
            upload(replica);
        }
    }

    /** With no further write, a snapshot would keep for good the segments that have since been erased, and the rest of its packs. */
    private boolean mayHoldDeleted(ClusterState state, IndexStore store) {
        return current != null
                && around.erasureClock(store).hasPassedSince(current.renewedMillis())
                && isFirstUploader(state)
                && current.segments() != digestOf(store.segmentSizes().keySet().stream());
    }

    private boolean isFirstUploader(ClusterState state) {
        return uploaders(state).indexOf(around.name()) == 0;
    }

    /** Never 0. */
    private static long digestOf(Stream<String> segments) {
        return segments.sorted()
                                .flatMapToInt(String::chars)
                                .asLongStream()
                                .reduce(0, (sum, letter) -> sum * 1_000_003 + letter)
                        << 1
                | 1;
    }

    /** Whether it has applied writes that neither the snapshot nor the log has. */
    private boolean hasLastCopy(ClusterState state, long[] covered, long[] applied) {
        return IntStream.range(0, covered.length)
                .anyMatch(slot ->
                        AcceptedLosses.endBetween(state, partition.shards().get(slot), covered[slot], applied[slot]));
    }

    /** New partitions start from this one's snapshot, and each of their copies would have to replay all that it lacks. */
    private boolean isOlderThanBuild(Layout layout, Replica replica, long[] covered) {
        if (layout.next().isEmpty() || layout.isBuilding(partition.id())) {
            return false;
        }
        if (buildId != layout.next().getFirst().id()) {
            buildId = layout.next().getFirst().id();
            appliedAtBuild = replica.applied();
        }
        return !Positions.reach(covered, appliedAtBuild);
    }

    /** See {@link Exposure}. */
    public long exposedMillis() {
        return exposure.millis();
    }

    public boolean isExposureUnsure() {
        return exposure.isUnsure();
    }

    public List<String> problems() {
        Snapshot stored = Snapshot.of(around.metadata().state(), partition);
        List<String> problems = new ArrayList<>(cleanup.problems());
        if (stored != null && stored.damaged()) {
            problems.add(stored.trouble(partition) + ", and no replica has replaced it yet");
        }
        if (failedUploads >= FAILED_UPLOADS_TO_REPORT) {
            problems.add("cannot upload a snapshot of partition " + partition.id() + ": " + lastFailure);
        }
        return problems;
    }

    private void noteNewSnapshot(ClusterState state) {
        failedUploads = 0;
        abandoned.clear();
        version = Snapshot.versionOf(state, partition);
        current = Snapshot.of(state, partition);
        shareOfPeriod = loop.random().nextDouble(LEAST_SHARE_OF_PERIOD, 1);
        sweepSoon();
    }

    /** A partition that takes no writes has no next snapshot, whose sweep would do it. */
    private void sweepIfBaseHasGone(ClusterState state) {
        Set<String> bases = Bases.storedOf(state, partition.id()).keySet();
        if (!bases.equals(knownBases)) {
            if (!bases.containsAll(knownBases)) {
                sweepSoon();
            }
            knownBases = Set.copyOf(bases);
        }
    }

    private void sweepSoon() {
        if (current != null
                && (current.uploader().equals(around.name())
                        || isFirstUploader(around.metadata().state()))) {
            sweepLater();
        }
    }

    private void sweepLater() {
        if (current != null) {
            Snapshot kept = current;
            long keptVersion = version;
            loop.schedule(SWEEP_DELAY, () -> sweep(kept, keptVersion));
        }
    }

    private void commitIfDue(Replica replica, Duration snapshotPeriod) {
        IndexStore store = replica.store();
        synced.tick(replica, snapshotPeriod);
        if (synced.isDue(replica) && pace.isDue(Duration.ZERO, replica.isBehind(), false)) {
            pace.begin();
            loop.after(synced.renew(replica), pace::end);
        } else if (pace.isDue(snapshotPeriod.dividedBy(4), replica.isBehind(), store.wouldCheckpointFreeMuch())
                && (!Arrays.equals(replica.committed(), replica.applied()) || store.hasDroppedSinceCheckpoint())) {
            pace.begin();
            loop.after(replica.commit(), pace::end);
        }
    }

    private boolean isDamaged() {
        return current != null && current.damaged();
    }

    private Duration waitBeforeUpload(ClusterState state, long periodMillis) {
        List<String> uploaders = uploaders(state);
        int turn = uploaders.contains(around.name()) ? uploaders.indexOf(around.name()) : uploaders.size();
        long queuedMillis = Math.max(0, turn - 1) * MOST_STRETCHED_MILLIS;
        if (isDamaged()) {
            return Duration.ofMillis(LEAST_PERIOD_MILLIS + queuedMillis);
        }
        if (urgent || (wantedAsSeed && turn == 0)) {
            return Duration.ofMillis(turn == 0 ? LEAD_MILLIS : LEAD_MILLIS + LEAST_PERIOD_MILLIS + queuedMillis);
        }
        if (turn == 0) {
            return Duration.ofMillis((long) (shareOfPeriod
                    * Math.max(periodMillis, Math.min(MOST_STRETCHED_MILLIS, lastUploadBytes / EASY_BYTES_PER_MILLI))));
        }
        return Duration.ofMillis((STAND_BY_PERIODS + turn - 1) * Math.max(periodMillis, MOST_STRETCHED_MILLIS));
    }

    /** The copies that are up, in their turns: the last uploader, those that share its zone and so its segments, and the rest. */
    private List<String> uploaders(ClusterState state) {
        Partition now = state.layout().find(partition.id()).orElse(partition);
        List<String> copies = new ArrayList<>(now.holders());
        Collections.rotate(copies, -partition.id());
        String last = current == null ? "" : current.uploader();
        return copies.stream()
                .filter(name -> Stream.ofNullable(state.members().get(name)).anyMatch(Member::up))
                .sorted(Comparator.comparing((String name) -> !name.equals(last))
                        .thenComparing(now.joining()::contains)
                        .thenComparing(
                                name -> current != null && !state.zoneOf(name).equals(state.zoneOf(last))))
                .toList();
    }

    private void upload(Replica replica) {
        uploading = true;
        long replaces = version;
        long moves = around.metadata().state().versionOf(SnapshotPointers.MOVES);
        Snapshot base = current;
        ErasureClock clock = around.erasureClock(replica.store());
        boolean renews = base == null || clock.hasPassedSince(base.renewedMillis());
        long renewedMillis = base == null || renews ? clock.nowMillis() : base.renewedMillis();

        String name = Snapshot.uploadsAfter(partition, replaces)
                + "-%016x".formatted(loop.random().nextLong());
        loop.when(
                reusable()
                        .thenCompose(previous -> replica.pin()
                                .thenCompose(pin -> publish(
                                        new Upload(
                                                around,
                                                objects,
                                                replica,
                                                name,
                                                pin,
                                                renews ? previous.filesAlone() : previous),
                                        pin,
                                        replica.store().lineage(),
                                        renewedMillis,
                                        replaces,
                                        moves))),
                state -> finish(null),
                failure -> {
                    if (base != null && failure.kind() == Failure.Kind.GONE) {
                        base.markDamaged(around, partition, failure);
                    }
                    if (failure.kind() == Failure.Kind.CONFLICT) {
                        // The winner's sweep may be over, and no other may come.
                        sweepLater();
                    }
                    finish(failure);
                });
    }

    /** The files that need no upload. */
    private CompletableFuture<SnapshotManifest> reusable() {
        SnapshotManifest none = new SnapshotManifest(List.of());
        if (current == null || current.damaged()) {
            return completedFuture(none);
        }
        return objects.manifestOf(current).exceptionally(error -> {
            Failure failure = Failure.of(error);
            if (failure.kind() != Failure.Kind.GONE) {
                throw failure;
            }
            return none;
        });
    }

    private CompletableFuture<ClusterState> publish(
            Upload upload, IndexStore.Pin pin, String lineage, long renewedMillis, long replaces, long moves) {
        Snapshot next = new Snapshot(
                around.name(),
                upload.manifestKey(),
                pin.positions(),
                false,
                false,
                lineage,
                pin.documents(),
                renewedMillis,
                upload.isRenewal() ? digestOf(IndexFiles.segmentsAmong(pin.files())) : 0);
        lastUploadBytes = upload.totalBytes();
        return upload.run()
                .whenComplete((stored, error) -> {
                    if (error != null) {
                        abandon(upload.keys());
                    }
                })
                // One that may yet be published must stay, so no other is begun beside it.
                .thenCompose(stored -> loop.retry(
                        COMMIT_PAUSE, () -> true, () -> around.metadata().commit(replacing(next, replaces, moves))));
    }

    /**
     * Replicas cross a gap from their snapshot, which may have writes that the log has lost. So a restore of a later instant
     * has to start from that one too, and it becomes a base as it is replaced: by the next, or by that of a new partition.
     */
    private Command.Put replacing(Snapshot next, long replaces, long moves) {
        ClusterState state = around.metadata().state();
        Command.Put plain = next.replacing(partition, replaces, moves);
        if (!Bases.areKept(state)) {
            return plain;
        }
        List<Partition> parents =
                state.layout().isBuilding(partition.id()) ? state.layout().parentsOf(partition) : List.of();
        Map<String, Long> expected = new TreeMap<>();
        Map<String, byte[]> writes = new TreeMap<>(plain.writes());
        Stream.concat(Stream.of(partition), parents.stream())
                .flatMap(each -> Stream.ofNullable(Base.ofSnapshot(
                        state,
                        each,
                        ElapsedTime.millis(state),
                        around.metadata().nowMicros())))
                .filter(replaced ->
                        replaced.shards().stream().anyMatch(shard -> mayHoldWritesOfGap(state, replaced, shard)))
                .forEach(replaced -> replaced.pin(state, expected, writes));
        expected.putAll(plain.expected());
        return new Command.Put(expected, writes, List.of());
    }

    /** Whether a snapshot lies in a gap of a shard, or beyond one that no base has passed. */
    private static boolean mayHoldWritesOfGap(ClusterState state, Base snapshot, int shard) {
        long position = snapshot.positionOf(shard);
        return state.shard(shard).chain().gaps().stream()
                .anyMatch(gap -> gap.contains(position)
                        || (gap.to() <= position
                                && Bases.decode(Bases.storedOf(state, snapshot.partition())).stream()
                                        .noneMatch(base -> base.positionOf(shard) >= gap.to())));
    }

    private void abandon(List<String> keys) {
        abandoned.addAll(keys);
        List<String> doomed = List.copyOf(abandoned);
        loop.detach(objects.delete(doomed.stream()).thenRun(() -> doomed.forEach(abandoned::remove)));
    }

    private void finish(@Nullable Failure failure) {
        if (failure == null || failure.kind() == Failure.Kind.CONFLICT) {
            failedUploads = 0;
        } else {
            lastFailure = failure.getMessage();
            if (failedUploads++ == 0) {
                LOG.warn("cleanup waits for a snapshot of partition {}: {}", partition.id(), lastFailure);
            }
        }
        uploading = false;
        waitingSinceNs = loop.nowNs();
    }

    /**
     * Deletes the objects of uploads that meant to replace a version before this one, unless this one or a base uses them. Such
     * an upload can never be published now, and a later snapshot inherits only from this one. So the rule holds
     * however late it is acted on, and whatever any clock says.
     */
    private void sweep(Snapshot kept, long keptVersion) {
        String newer = Snapshot.uploadsAfter(partition, keptVersion);
        loop.detach(loop.retry(
                SWEEP_DELAY,
                () -> version == keptVersion,
                () -> keysInUse(kept)
                        .thenCompose(used -> objects.list()
                                .thenCompose(items -> cleanup.watch(
                                        "delete old snapshots",
                                        objects.delete(items.stream()
                                                .map(Bucket.Item::key)
                                                .filter(key -> key.compareTo(newer) < 0 && !used.contains(key))))))));
    }

    /** Only a partition's present snapshot can become a base, so a state that has {@code kept} has every base before it. */
    private CompletableFuture<Set<String>> keysInUse(Snapshot kept) {
        List<Base> bases = Bases.decode(Bases.storedOf(around.metadata().state(), partition.id()));
        return objects.manifestOf(kept)
                .thenCompose(manifest -> SnapshotObjects.keysOf(around, bases).thenApply(used -> {
                    used.add(kept.manifest());
                    used.addAll(manifest.packKeys());
                    return used;
                }));
    }
}
