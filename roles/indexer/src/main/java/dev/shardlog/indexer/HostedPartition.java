package dev.shardlog.indexer;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.log.Lag;
import dev.shardlog.indexer.recovery.Recovery;
import dev.shardlog.indexer.recovery.ReplayWatch;
import dev.shardlog.indexer.replica.Replica;
import dev.shardlog.indexer.replica.ReplicaWorkers;
import dev.shardlog.indexer.replica.SegmentJobs;
import dev.shardlog.indexer.replica.SegmentScrubber;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.segments.Positions;
import dev.shardlog.indexer.snapshot.Lineage;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.upkeep.SnapshotScrubber;
import dev.shardlog.indexer.upkeep.Snapshots;
import dev.shardlog.loglet.Erasure;
import dev.shardlog.reader.AskProgress;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One partition on one indexer, for as long as it has the files. It keeps a {@link Replica} open, by a {@link Recovery} each
 * time one ends.
 */
final class HostedPartition {
    private static final Logger LOG = LoggerFactory.getLogger(HostedPartition.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

    /** Indexing less text than this takes mostly the fixed time of making a segment. */
    private static final long SMALL_BATCH_BYTES = 4 << 20;

    private static final String OLD_FILES =
            "an earlier release wrote its files, which may differ from another replica's";

    private final IndexerContext around;
    private final Partition partition;
    private final long bufferBytes;
    private final ReplicaWorkers workers;
    private final Snapshots snapshots;
    private final SnapshotScrubber scrubber;
    private final RefreshWatch refreshes;

    private @Nullable Replica replica;
    private @Nullable SegmentScrubber segments;
    private long[] openedAt = {};
    private String opening = "opening its files";
    private long closedNs;
    private boolean held;
    private boolean saving;

    /** Whether nothing is open, or opening, or closing. */
    private boolean idle = true;

    /** Why the disk failed it, other than by a bad read, until the replica has caught up and committed again. */
    private @Nullable String diskTrouble;

    private @Nullable ReplayWatch replay;

    /** Whether it has tried to leave a long replay since it last took searches. */
    private boolean gaveWay;

    HostedPartition(IndexerContext around, Partition partition, long bufferBytes) {
        this.around = around;
        this.partition = partition;
        this.bufferBytes = bufferBytes;
        this.workers = new ReplicaWorkers(
                around.loop().worker("apply-" + partition.id()),
                around.loop().worker("index-" + partition.id()),
                SegmentJobs.Workers.of(around.loop(), partition.id()));
        this.snapshots = new Snapshots(around, partition);
        this.refreshes = new RefreshWatch(around.loop(), partition);
        this.scrubber = new SnapshotScrubber(around, partition);
    }

    Partition partition() {
        return partition;
    }

    /** Keeps it open from now on. */
    void hold() {
        held = true;
        scrubber.start();
        if (idle) {
            idle = false;
            closedNs = around.loop().nowNs();
            open(Recovery.Local.FIRST);
        }
    }

    /** In place of {@link #tick} once it is no longer listed: it follows the log, and leaves snapshots to others. */
    void linger() {
        held = false;
        scrubber.stop();
        if (replica != null) {
            replica.tick();
        }
    }

    /** Closes it. Returns true once nothing uses its files. */
    boolean release() {
        held = false;
        scrubber.stop();
        if (replica != null) {
            close("no longer one of its replicas", Recovery.Local.FIRST);
        }
        return idle;
    }

    private void open(Recovery.Local local) {
        attempt(new Recovery(around, partition, workers.index(), bufferBytes, local, step -> opening = step));
    }

    private void attempt(Recovery recovery) {
        if (!held) {
            idle = true;
            return;
        }
        around.loop()
                .when(
                        recovery.attempt(),
                        opened -> {
                            replay = new ReplayWatch(around.loop(), opened);
                            openedAt = opened.store().positions();
                            replica = new Replica(
                                    around,
                                    partition,
                                    workers,
                                    opened.store(),
                                    opened.applier(),
                                    bufferBytes,
                                    this::ended);
                            segments = new SegmentScrubber(around.loop(), around.chores(), replica);
                            segments.start();
                            // With a copy lost, the next loss may need the snapshot. New copies are too many to read it
                            // each.
                            if (recovery.wasReplacedByPeer()
                                    && around.metadata().state().layout().serves(partition.id(), around.name())) {
                                scrubber.passOnce();
                            }
                        },
                        failure -> {
                            opening = "opening its files: " + failure.getMessage();
                            around.loop().schedule(RETRY_PAUSE, () -> attempt(recovery));
                        });
    }

    private void ended(String reason, boolean tooOld) {
        if (!tooOld && requireNonNull(replica).store().folder().damage() == null) {
            diskTrouble = reason;
        }
        reopen(reason, tooOld ? Recovery.Local.NEVER : Recovery.Local.FIRST);
    }

    private void reopen(String reason, Recovery.Local local) {
        LOG.warn("opening partition {} again: {}", partition.id(), reason);
        close("opening its files again: " + reason, local);
    }

    private void close(String why, Recovery.Local local) {
        Replica ended = requireNonNull(replica);
        replica = null;
        closedNs = around.loop().nowNs();
        requireNonNull(segments).stop();
        opening = why;
        Loop loop = around.loop();
        loop.detach(ended.close().thenCompose(closed -> loop.sleep(RETRY_PAUSE)).thenRun(() -> open(local)));
    }

    void tick() {
        if (replica != null) {
            replica.tick();
        }
        if (replica != null && lineageOf(replica) == Lineage.FOLLOWS) {
            reopen(OLD_FILES, Recovery.Local.LAST);
        }
        if (replica != null && lineageOf(replica) == Lineage.DIFFERS) {
            compareOnceSaved(replica);
        }
        if (replica != null) {
            giveWayIfFarBehind(replica);
        }
        if (replica != null) {
            refreshes.update(around.metadata().state(), replica.frontier());
            snapshots.tick(replica);
            noteProgress(replica);
        }
    }

    /** Copying a document takes less than applying a write. It tries once, since its own files may be all that can be had. */
    private void giveWayIfFarBehind(Replica open) {
        if (takesSearches() || gaveWay) {
            gaveWay &= !takesSearches();
            return;
        }
        Snapshot snapshot = Snapshot.of(around.metadata().state(), partition);
        if (snapshot == null
                || snapshot.damaged()
                || lineageOf(open) != Lineage.SETTLED
                || !Positions.reach(snapshot.positions(), open.applied())) {
            return;
        }
        long writes = Arrays.stream(snapshot.positions()).sum()
                - Arrays.stream(open.applied()).sum();
        if (around.tuning().isFarBehind(writes)
                && writes > open.store().tally().documents()
                && !requireNonNull(replay).hasPassedOver(snapshot)) {
            gaveWay = true;
            reopen("it is " + writes + " writes behind the snapshot", Recovery.Local.LAST);
        }
    }

    private void compareOnceSaved(Replica open) {
        Snapshot snapshot = requireNonNull(Snapshot.of(around.metadata().state(), partition));
        if (Positions.reach(open.committed(), snapshot.positions())) {
            reopen(OLD_FILES, Recovery.Local.COMPARED);
        } else if (!saving) {
            saving = true;
            around.loop().after(open.commit(), () -> saving = false);
        }
    }

    private Lineage lineageOf(Replica open) {
        return Lineage.of(open.store(), Snapshot.of(around.metadata().state(), partition));
    }

    private void noteProgress(Replica open) {
        if (open.lag().hasCaughtUp()) {
            diskTrouble =
                    Arrays.equals(open.committed(), open.searchable()) || !Arrays.equals(open.committed(), openedAt)
                            ? null
                            : diskTrouble;
            return;
        }
        String why =
                requireNonNull(replay).whyGiveWay(Snapshot.of(around.metadata().state(), partition), open.searchable());
        if (why != null) {
            reopen(why, Recovery.Local.LAST);
        }
    }

    /** What keeps health from green, although the replica may be serving. */
    List<String> problems() {
        List<String> problems = new ArrayList<>(snapshots.problems());
        if (replica != null && refreshes.isOverdue()) {
            problems.add("searches of partition " + partition.id() + " wait until it has caught up with a refresh");
        }
        if (replica != null) {
            replica.rejections().hold().problem().ifPresent(problems::add);
            replica.proposals().problem().ifPresent(problems::add);
        }
        if (replica != null && replica.store().jobs().isErasureOverdue(around.erasureClock(replica.store()))) {
            problems.add(Erasure.overdueIn("a segment of partition " + partition.id()));
        }
        if (diskTrouble != null) {
            problems.add("cannot store partition " + partition.id() + ": " + diskTrouble);
        }
        String lack = replica == null ? "" : replica.lackOfMemory();
        if (!lack.isEmpty()) {
            problems.add("partition " + partition.id() + " waits for memory: " + lack);
        }
        if (replica != null
                && partition.replicas().size() > 1
                && !replica.store().lineage().equals(IndexStore.FROM_LOG)
                && lineageOf(replica) != Lineage.SETTLED) {
            problems.add(
                    "partition " + partition.id() + " may differ from its other replicas until it has a new snapshot");
        }
        return problems;
    }

    /** Throws a transient failure while there is none. */
    Replica replica() {
        if (replica == null) {
            throw Failure.retryable(around.name() + " is " + opening);
        }
        return replica;
    }

    /** Like {@link #replica}, for a search. */
    Replica searchable(boolean evenIfLagging, long mostStaleMillis) {
        boolean answers = takesSearches() || isWithin(mostStaleMillis);
        if (!answers || (replica().lag().isLagging() && !evenIfLagging)) {
            throw Failure.retryable(around.name() + " is " + waitingFor());
        }
        return replica();
    }

    /** Whether it does, at least when no other replica can. */
    boolean answersSearches() {
        return takesSearches() && !refreshes.isOverdue();
    }

    /** A caller that names a bound takes the answer of a replica that is cut off too. */
    private boolean isWithin(long mostStaleMillis) {
        return mostStaleMillis != Long.MAX_VALUE
                && replica != null
                && replica.lag().hasCaughtUp()
                && replica.lag().stalenessMillis() <= mostStaleMillis;
    }

    private boolean takesSearches() {
        return replica != null
                && replica.lag().hasCaughtUp()
                && !replica.lag().hasSlept()
                && !replica.lag().isCutOff();
    }

    /** Empty when the replica is up to date. */
    String waitingFor() {
        if (replica == null) {
            return opening;
        }
        Lag lag = replica.lag();
        return lag.hasCaughtUp() && !lag.isLagging()
                ? ""
                : "catching up with the log for partition " + partition.id() + readFailure();
    }

    private String readFailure() {
        return partition.shards().stream()
                .flatMap(shard ->
                        around
                                .log()
                                .failureOf(shard)
                                .map(why -> ", but shard " + shard + " cannot be read: " + why)
                                .stream())
                .findFirst()
                .orElse("");
    }

    /** Completes once a restart would keep all that it has applied. */
    CompletableFuture<Done> commit() {
        return replica == null ? Done.now() : replica.commit().thenApply(positions -> Done.DONE);
    }

    Condition.Copy report(ClusterState state, boolean warm) {
        if (replica == null) {
            return new Condition.Copy(partition.id(), false, false, 0, 0, 0, 0);
        }
        return new Condition.Copy(
                partition.id(),
                warm && waitingFor().isEmpty(),
                isDurable(replica, state),
                replica.store().tally().documents(),
                replica.store().tally().bytes(),
                Arrays.stream(replica.searchable()).sum(),
                replica.rejections().total());
    }

    /** A partition that is being built needs a snapshot of its own, since those that it came from will be deleted. */
    private boolean isDurable(Replica open, ClusterState state) {
        Snapshot snapshot = Snapshot.of(state, partition);
        boolean stored = snapshot != null
                ? !snapshot.damaged()
                : !state.layout().isBuilding(partition.id())
                        || Arrays.stream(open.searchable()).allMatch(position -> position == 0);
        return stored && open.lag().hasCaughtUp() && lineageOf(open) == Lineage.SETTLED;
    }

    long applied(int shard) {
        return replica == null || !partition.has(shard)
                ? 0
                : replica.applied()[partition.shards().indexOf(shard)];
    }

    /** Empty if it lacks the shard. */
    Optional<AskProgress.Progress> progress(int shard) {
        int slot = Collections.binarySearch(partition.shards(), shard);
        return replica == null || slot < 0
                ? Optional.empty()
                : Optional.of(new AskProgress.Progress(
                        shard,
                        replica.applied()[slot],
                        replica.searchable()[slot],
                        replica.isBusy(),
                        replica.pendingBytes() > Math.min(SMALL_BATCH_BYTES, bufferBytes / 4),
                        replica.isShortOfRoom(),
                        replica.lag().isRecovering(),
                        replica.frontier().passing(slot)));
    }

    boolean isServing() {
        return replica != null && replica.lag().hasCaughtUp();
    }

    /** Until it has reached a tail, no probe tells how far back it began. The dates of the writes that it reads do. */
    long lagMillis() {
        long measured = replica == null
                ? Duration.ofNanos(around.loop().nowNs() - closedNs).toMillis()
                : replica.lag().millis();
        return isServing()
                ? measured
                : partition.shards().stream()
                        .mapToLong(around.log()::ageMillisOf)
                        .reduce(measured, Math::max);
    }

    long recoverableAgeMillis() {
        return snapshots.exposedMillis();
    }

    boolean isRecoverableAgeUnsure() {
        return replica == null || replica.lag().hasSlept() || snapshots.isExposureUnsure();
    }

    long failedWrites() {
        return replica == null ? 0 : replica.failedWrites();
    }

    /**
     * The shards whose log this node has let go of, and needs again or soon may: the snapshot is damaged, or the replica
     * is not open, or has started over from further back.
     */
    List<Integer> neededAgain(ClusterState state, Subscription passed) {
        Snapshot snapshot = Snapshot.of(state, partition);
        boolean damaged = snapshot != null && snapshot.damaged();
        List<Integer> needed = new ArrayList<>();
        for (int slot = 0; slot < partition.shards().size(); slot++) {
            int shard = partition.shards().get(slot);
            long position = passed.positions().getOrDefault(shard, 0L);
            if (state.hasPassedHead(around.name(), shard)
                    && (damaged || replica == null || replica.committed()[slot] < position)) {
                needed.add(shard);
            }
        }
        return needed;
    }

    /** By shard, the positions that both the local files and a sound snapshot in this state cover. */
    Map<Integer, Long> covered(ClusterState state) {
        Map<Integer, Long> covered = new TreeMap<>();
        Snapshot snapshot = Snapshot.of(state, partition);
        // A recovery starts from the archived snapshot, and needs the log from there.
        boolean archived =
                !ArchiveState.isKept(state) || ArchiveState.of(state).covers(Snapshot.versionOf(state, partition));
        if (replica != null && snapshot != null && !snapshot.damaged() && archived) {
            for (int slot = 0; slot < partition.shards().size(); slot++) {
                covered.put(
                        partition.shards().get(slot), Math.min(snapshot.positions()[slot], replica.committed()[slot]));
            }
        }
        return covered;
    }
}
