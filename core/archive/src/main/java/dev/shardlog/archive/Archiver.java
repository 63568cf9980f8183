package dev.shardlog.archive;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.AddedBrokers;
import dev.shardlog.cluster.ArchiveCommand;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.ProducerName;
import dev.shardlog.cluster.RestartNotice;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores the metadata's changes in the bucket, whenever it is this node's {@linkplain Succession turn}. For each object it
 *
 * <ol>
 *   <li>commits a claim to the next number,
 *   <li>puts the object, and looks for a later timeline,
 *   <li>commits the object's version as archived.
 * </ol>
 *
 * <p>A node that takes over cannot know whether the last claimed object will arrive. It marks that one as skipped, and goes on
 * with an image.
 */
public final class Archiver {
    /** An object of this node's, and the state that it holds. */
    private record Encoded(ClusterState state, ArchiveObject object, byte[] bytes) {}

    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration TICK = Duration.ofMillis(100);
    private static final Duration TIMELINE_PERIOD = Duration.ofSeconds(10);

    /** A store that throttles refuses puts as a full one does, but not all of them for this long. */
    private static final Duration FULL_AFTER = Duration.ofSeconds(5);

    private final Loop loop;
    private final Metadata metadata;
    private final Bucket bucket;
    private final Presence presence;
    private final ArchiveTuning tuning;
    private final Archive archive;
    private final ArchiveWitness witness;
    private final Succession succession;
    private final Worker worker;
    private final long run;

    private @Nullable Encoded pending;
    private @Nullable Encoded stored;
    private boolean busy;
    private long claimedNs;
    private long refusedAtVersion = -1;
    private long refusedSinceNs;

    /** @param bucket the cluster's own, proved by its label */
    public Archiver(Loop loop, Metadata metadata, Bucket bucket, Presence presence, ArchiveTuning tuning) {
        this.loop = loop;
        this.metadata = metadata;
        this.bucket = bucket;
        this.presence = presence;
        this.tuning = tuning;
        this.archive = new Archive(loop, bucket);
        this.witness = new ArchiveWitness(metadata, archive);
        this.succession = new Succession(loop);
        this.worker = loop.worker("archive");
        this.run = presence.incarnation();
        this.claimedNs = loop.nowNs();
        metadata.readsArchiveBy(new ArchiveEnd(loop, metadata, archive)::find);
        metadata.onChange(this::advance);
        loop.every(TICK, this::advance);
        loop.every(TIMELINE_PERIOD, () -> {
            if (ArchiveState.of(metadata.state()).claim().run() == run) {
                loop.detach(witness.requireLatestTimeline(metadata.state()));
            }
        });
    }

    /** The node, with the archive's lag added to each of its reports. */
    public Presence presence() {
        return presence.reportingTo(condition -> presence.report(condition.with(
                Map.of(Condition.ARCHIVE_LAG_MILLIS, succession.lag().toMillis()), List.of())));
    }

    /** Whether the bucket has no room for the archive's next object. */
    boolean isBucketFull() {
        return refusedAtVersion == ArchiveState.of(metadata.state()).archivedVersion()
                && loop.hasElapsed(refusedSinceNs, FULL_AFTER);
    }

    private void advance() {
        ClusterState state = metadata.state();
        ArchiveState archived = ArchiveState.of(state);
        succession.observe(state, archived);
        witness.settleDoubt(loop);
        if (bucket.isRefused()) {
            stored = null; // It may come back without the latest objects.
        }
        CompletableFuture<?> step = busy ? null : nextStep(state, archived);
        if (step != null) {
            busy = true;
            loop.when(
                    step,
                    done -> {
                        busy = false;
                        loop.execute(this::advance);
                    },
                    failure -> loop.schedule(TICK, () -> busy = false));
        }
    }

    private @Nullable CompletableFuture<?> nextStep(ClusterState state, ArchiveState archived) {
        Member self = state.members().get(presence.name());
        if (self == null || !mayArchive(state, self) || Eras.dispute(state) != null) {
            return null;
        }
        if (!witness.hasCompared()) {
            return witness.compare();
        }
        ArchiveState.Claim claim = archived.claim();
        if (claim.run() == run && claim.unfinished() > 0) {
            return pending != null && pending.object().number() == claim.number()
                    ? store(pending)
                    : encode(state, claim.number());
        }
        pending = null;
        if (archived.covers(state.version())) {
            return null;
        }
        if (claim.run() == run) {
            return loop.hasElapsed(claimedNs, PERIOD) || isAwaited(state, archived) ? claimAfter(archived) : null;
        }
        return succession.isTurnOf(self, state, claim)
                ? noting(archive.skip(archived.timeline(), claim.number())).thenCompose(done -> claimAfter(archived))
                : null;
    }

    /** An indexer that restarts may need its notice archived before it can join, and no other node may be there to do that. */
    private boolean mayArchive(ClusterState state, Member self) {
        return self.incarnation() == presence.incarnation()
                ? self.up()
                : !self.up() && RestartNotice.since(state, self) > 0;
    }

    /** Whether an answer, the holder of a producer's name, an added broker or a service's first write may be waiting, or a shard has an heir. */
    private boolean isAwaited(ClusterState state, ArchiveState archived) {
        return stored == null
                || !archived.covers(Math.max(ArchiveState.namesVersion(state), ArchiveState.debt(state)))
                || !stored.state().values(ProducerName.PREFIX).equals(state.values(ProducerName.PREFIX))
                || !stored.state().history().equals(state.history())
                || !AddedBrokers.waiting(state).isEmpty()
                || !incarnations(stored.state()).equals(incarnations(state))
                || !openEpochs(stored.state()).equals(openEpochs(state));
    }

    /** Until the archive has an heir's first link, only disks know where its predecessor's writes end. */
    private static List<Integer> openEpochs(ClusterState state) {
        return state.shards().stream()
                .map(shard -> shard.chain().open())
                .map(open -> open == null ? 0 : open.id().epoch())
                .toList();
    }

    private static List<Long> incarnations(ClusterState state) {
        return state.members(Role.OBJECT_LOG).stream().map(Member::incarnation).toList();
    }

    private CompletableFuture<?> claimAfter(ArchiveState archived) {
        claimedNs = loop.nowNs();
        return metadata.commit(new ArchiveCommand.ClaimObject(
                archived.timeline(), archived.claim().number() + 1, presence.name(), run));
    }

    private CompletableFuture<?> encode(ClusterState state, long number) {
        Encoded base = stored;
        return worker.run(() -> {
                    ArchiveObject object = base != null && canFollow(base, state, number)
                            ? base.object().next(base.state(), state)
                            : ArchiveObject.imageOf(number, state);
                    return new Encoded(state, object, object.encode());
                })
                .thenAccept(encoded -> pending = encoded);
    }

    /** An object from before a move may have reached the old bucket too late to be copied. */
    private boolean canFollow(Encoded base, ClusterState state, long number) {
        return base.object().number() == number - 1
                && base.state().versionOf(SnapshotPointers.MOVES) == state.versionOf(SnapshotPointers.MOVES)
                && number - base.object().image() < tuning.objectsPerImage()
                && ArchiveState.of(base.state()).timeline()
                        == ArchiveState.of(state).timeline();
    }

    private CompletableFuture<?> store(Encoded encoded) {
        ArchiveObject object = encoded.object();
        ArchiveState before = ArchiveState.of(encoded.state());
        return noting(archive.put(before.timeline(), object.number(), encoded.bytes()))
                .thenCompose(done -> witness.requireLatestTimeline(encoded.state()))
                .thenCompose(latest -> {
                    if (object.isImage() && (stored == null || stored.object().number() != object.number())) {
                        loop.schedule(
                                tuning.listingLag(),
                                () -> loop.detach(archive.trim(before.timeline(), before.image())));
                    }
                    stored = encoded;
                    return metadata.commit(new ArchiveCommand.Archived(
                            object.number(), object.image(), object.seen().version()));
                });
    }

    private CompletableFuture<Done> noting(CompletableFuture<Done> put) {
        return put.whenComplete((done, error) -> {
            long version = ArchiveState.of(metadata.state()).archivedVersion();
            if (error != null && Failure.of(error).kind() != Failure.Kind.OVERLOADED) {
                refusedAtVersion = -1;
            } else if (error != null && refusedAtVersion != version) {
                refusedAtVersion = version;
                refusedSinceNs = loop.nowNs();
            }
        });
    }
}
