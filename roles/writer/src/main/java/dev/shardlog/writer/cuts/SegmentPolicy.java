package dev.shardlog.writer.cuts;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SegmentAges;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Segment;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.Backend;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.PeerHealth;
import dev.shardlog.writer.WriterTuning;
import dev.shardlog.writer.health.Fallback;
import dev.shardlog.writer.shard.OwnedShard;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides where a shard's log belongs, and when it should start a new segment. */
public final class SegmentPolicy {
    /** Keeps a backend that breaks every new segment from filling the chain with empty ones. */
    private static final Duration MIN_AGE_WHEN_BROKEN = Duration.ofMillis(200);

    /** A roll sends each write twice for as long as the backend lags, so one that is only due to age is then put off. */
    private static final Duration LONG_LAG = Duration.ofMillis(400);

    private static final Duration ROLL_PUT_OFF = Duration.ofSeconds(30);

    /** Probes of another backend can go on for days, and an idle shard would never roll. */
    private static final int MOST_SPARE_IDS = 128;

    /** A round of all lead-ins together copies at most one part in this many of what may be unreleased. */
    private static final int LEAD_IN_PARTS = 6;

    /** Planned cuts and rolls wait while checkpoints of one part in this many of that are under way. */
    private static final int CHECKPOINT_PARTS = 12;

    /** All wait while those for one backend take one part in this many of the memory for tables. */
    private static final int TABLE_PARTS = 16;

    private final Loop loop;
    private final Metadata metadata;
    private final Function<String, Backend> backends;
    private final Fallback fallback;
    private final WriterTuning tuning;
    private final Runnable steerSoon;
    private final CheckpointPacer pacer;
    private final ReserveCuts reserveCuts;
    private boolean askingMetadata;

    /** Whether the metadata has answered since the last round. */
    private boolean metadataAnswered;

    public SegmentPolicy(
            Loop loop,
            Metadata metadata,
            Function<String, Backend> backends,
            Fallback fallback,
            WriterTuning tuning,
            Runnable steerSoon) {
        this.steerSoon = steerSoon;
        this.fallback = fallback;
        this.loop = loop;
        this.metadata = metadata;
        this.backends = backends;
        this.tuning = tuning;
        this.reserveCuts = new ReserveCuts(loop);
        this.pacer = new CheckpointPacer(
                loop, tuning.unreleasedBytes() / CHECKPOINT_PARTS, tuning.tableBytes() / TABLE_PARTS);
    }

    /** Where a takeover goes on. A full backend is better than none, since the shard can then let cleanup free it. */
    public Optional<Destination> destination(Shard shard) {
        Segment open = shard.chain().open();
        return brokersBeingLeft(shard)
                .or(() -> bestPlace(shard))
                .or(() -> open == null ? Optional.empty() : reserveOf(open.backend(), shard));
    }

    /**
     * Where a takeover may announce its first segment. Every later one must seal that, so it lies on the backend that they need
     * anyway. A shard in mid-switch goes on from there by a cut.
     */
    public Optional<Destination> toAnnounce(Shard shard) {
        String last = shard.backend();
        return destination(shard).filter(place -> place.backend().equals(last)).or(() -> onLastBackend(shard));
    }

    /** The writes that have waited for a takeover in mid-switch should not wait for a cold store too. A lead-in follows. */
    private Optional<Destination> brokersBeingLeft(Shard shard) {
        if (shard.chain().open() == null) {
            return Optional.empty();
        }
        ClusterState state = metadata.state();
        boolean isQuicker = state.backend(shard.backend()).servedBy() == Role.BROKER
                && state.backend(shard.target()).servedBy() != Role.BROKER;
        return isQuicker ? onLastBackend(shard) : Optional.empty();
    }

    private Optional<Destination> onLastBackend(Shard shard) {
        String last = shard.backend();
        boolean isFit = !metadata.state().backend(last).excluded() && isTrusted(last) && fallback.isWorthTrying(last);
        return isFit ? placeOn(last, shard) : Optional.empty();
    }

    /** A shard may have fallen back from the full backend to a dead one, or the other way round. So its tries are spread over both. */
    private Optional<Destination> reserveFor(Shard shard, String present) {
        String last = shard.backend();
        boolean triesLast =
                !last.equals(present) && !metadata.state().backend(last).excluded() && reserveCuts.triesLastBackend();
        return reserveOf(triesLast ? last : present, shard);
    }

    private Optional<Destination> reserveOf(String backend, Shard shard) {
        return backends.apply(backend)
                .placeIfFull(shard.number())
                .map(placement -> new Destination(backend, placement));
    }

    /**
     * The backend in the best standing that can take appends. Among equals that is the target, then the one that the shard
     * is on. Others are considered only when one of those two is suspect, and one that is suspect or out of reach is not worth moving to.
     */
    private Optional<Destination> bestPlace(Shard shard) {
        Segment open = shard.chain().open();
        String present = open == null ? shard.target() : open.backend();
        if (isTrusted(shard.target()) && isTrusted(present)) {
            return Optional.of(shard.target())
                    .filter(target -> target.equals(present) || fallback.isWorthTrying(target))
                    .flatMap(target -> placeOn(target, shard))
                    .or(() -> placeOn(present, shard));
        }
        Stream<String> others = metadata.state().backends().values().stream()
                .filter(fallback::mayFallBackTo)
                .map(BackendSpec::name);
        return Stream.concat(Stream.of(shard.target(), present), others)
                .filter(backend -> backend.equals(present) || fallback.isWorthTrying(backend))
                .sorted(Comparator.comparing(fallback::standingOf))
                .flatMap(backend -> placeOn(backend, shard).stream())
                .findFirst();
    }

    /** Whether a shard can begin where it once meant to, though it might choose another place now. */
    public boolean isStillGood(Destination chosen) {
        ClusterState state = metadata.state();
        long running = chosen.placement().holders().stream()
                .filter(holder -> {
                    Member server = state.members().get(holder.name());
                    return server != null && server.up() && server.incarnation() == holder.incarnation();
                })
                .count();
        return fallback.isWorthTrying(chosen.backend())
                && running >= state.backend(chosen.backend()).quorum();
    }

    private boolean isTrusted(String backend) {
        return fallback.standingOf(backend) == PeerHealth.Standing.TRUSTED;
    }

    public CheckpointPacer pacer() {
        return pacer;
    }

    /** Cuts or rolls each of a writer's shards that is due. */
    public void steer(Collection<OwnedShard> shards) {
        for (OwnedShard shard : pacer.beginRound(shards)) {
            ShardLog log = shard.writableLog();
            if (log != null) {
                steer(shard, log, shards.size());
            }
        }
        metadataAnswered = false;
        reserveCuts.endRound();
    }

    private void steer(OwnedShard owned, ShardLog log, int among) {
        if (!log.canCut()) {
            return;
        }
        Shard shard = metadata.state().shard(log.shard());
        Optional<Destination> wanted = bestPlace(shard);
        String present = log.segment().backend();
        if (wanted.filter(place -> !place.backend().equals(present) || isTrusted(present))
                        .isEmpty()
                && metadata.reachable()
                && ReserveCuts.isDue(log, shard.chain(), isDueToRoll(log, Duration.ZERO))) {
            reserveFor(shard, present).ifPresent(at -> reserveCuts.start(log, at));
        }
        // A shard whose own checkpoint is stuck may be what fills the room, and only its cut can free that.
        if (wanted.isEmpty()
                || (log.unconfirmedOpening() == null
                        && !pacer.hasRoomOn(wanted.get().backend()))) {
            return;
        }
        if (!wanted.get().equals(Destination.of(log.segment()))
                || (log.current().isBroken() && loop.hasElapsed(log.current().openedNs(), MIN_AGE_WHEN_BROKEN))) {
            // A bridge needs both segments, so with no metadata store to end it, a working segment is better kept.
            if (log.current().isBroken()
                    || (metadata.reachable()
                            && (isUrgent(owned, log)
                                    || (hasLedIn(owned, log, wanted.get(), among)
                                            && !log.isBridging()
                                            && pacer.admits())))) {
                owned.lead(null);
                log.cut(wanted.get());
                pacer.count(log);
            }
        } else {
            if (!outlastsHiccup(owned.leadIn(), shard.target(), present)) {
                owned.lead(null);
            }
            if (!log.isBridging()
                    && !log.current().isBroken()
                    && log.unconfirmedOpening() == null
                    && (log.current().lacksCopy()
                            || isDueToRoll(log, log.lag())
                            || (pinsSharedObjects(log) && isTrusted(present))
                            || (log.spareIds() >= MOST_SPARE_IDS && isTrusted(present)))
                    && metadata.reachable()
                    && hasMetadataAnswered()
                    && pacer.admits()) {
                log.roll();
                pacer.count(log);
            }
        }
    }

    /** A target on full cores is often out of reach for a moment. A lead-in that began again each time might never end. */
    private static boolean outlastsHiccup(@Nullable LeadIn leadIn, String target, String present) {
        return leadIn != null
                && !target.equals(present)
                && leadIn.destination.backend().equals(target)
                && !leadIn.isStale();
    }

    /** A link that meets an outage has each write sent twice until that ends, and an outage takes a while to show. So it asks first. */
    private boolean hasMetadataAnswered() {
        if (!metadataAnswered && !askingMetadata) {
            askingMetadata = true;
            loop.after(
                    metadata.sync().thenRun(() -> {
                        metadataAnswered = true;
                        steerSoon.run();
                    }),
                    () -> askingMetadata = false);
        }
        return metadataAnswered;
    }

    /** Whether writes would wait longer by staying than by moving to a cold place. */
    private boolean isUrgent(OwnedShard owned, ShardLog log) {
        return owned.progress.stalled().compareTo(loop.timings().coldPath()) >= 0
                || log.current().isFailing()
                || log.current().isOvertaken()
                || !isTrusted(log.segment().backend());
    }

    private boolean hasLedIn(OwnedShard owned, ShardLog log, Destination to, int among) {
        LeadIn leadIn = owned.leadIn();
        if (leadIn == null || !leadIn.destination.equals(to)) {
            long roundBytes = tuning.unreleasedBytes() / LEAD_IN_PARTS / among;
            leadIn = new LeadIn(loop, backends.apply(to.backend()), to, log.newSegmentId(), roundBytes, steerSoon);
            owned.lead(leadIn);
        }
        // A place that has confirmed nothing may be waiting for the metadata, and a bridge to it would wait as long.
        return leadIn.isOver() && (leadIn.hasBeenConfirmed() || hasMetadataAnswered());
    }

    private boolean isDueToRoll(ShardLog log, Duration lag) {
        ClusterState state = metadata.state();
        long ageMillis = RollAge.usualMillis(
                log.shard(),
                state.settings().retentionMillis(),
                tuning.minSegmentAge(log.current().bytes()));
        long openMillis =
                TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - log.current().openedNs())
                        - (lag.compareTo(LONG_LAG) > 0 ? ROLL_PUT_OFF.toMillis() : 0);
        return log.tail() > log.segment().start()
                && (log.current().bytes() >= fullBytes(log)
                        || log.isSegmentFull()
                        || (openMillis >= ageMillis
                                && openMillis
                                        >= RollAge.heldBackMillis(
                                                log.shard(),
                                                SegmentAges.of(state).overdueMillis(log.shard()),
                                                LogArchive.movesFrom(
                                                        state, log.segment().backend()))));
    }

    /** A roll writes the checkpoint again, so a segment with a large one takes at least as much in writes. */
    private long fullBytes(ShardLog log) {
        return Math.max(tuning.segmentBytes(), 2L * log.openingBytes());
    }

    /**
     * Whether the shard is idle, and has long kept objects that may also hold other shards' deleted data. Its checkpoint lies in such
     * an object, and so may what it has sent under spare ids. Only its next link frees them.
     */
    private boolean pinsSharedObjects(ShardLog log) {
        ClusterState state = metadata.state();
        Duration age = RollAge.idle(log.shard(), state.settings().retentionMillis());
        return log.tail() == log.segment().start()
                && loop.hasElapsed(log.current().openedNs(), age)
                && (log.spareIds() > 0 || state.backend(log.segment().backend()).servedBy() == Role.OBJECT_LOG)
                && loop.hasElapsed(
                        log.current().openedNs(),
                        Duration.ofMillis(RollAge.heldBackMillis(
                                log.shard(), SegmentAges.of(state).overdueMillis(log.shard()), false)));
    }

    private Optional<Destination> placeOn(String backend, Shard shard) {
        return backends.apply(backend).place(shard.number()).map(placement -> new Destination(backend, placement));
    }
}
