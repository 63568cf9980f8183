package dev.shardlog.archive.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.MirrorProgress;
import dev.shardlog.cluster.OrderCeiling;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Erasure;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.LogCopy;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The work of the keeper that holds the claim. A round takes a {@link LogCut}, copies the log up to it, stores the mark, and commits
 * its date. Only then is anything deleted. Snapshots are copied meanwhile, and a scrub reads all back again and again.
 */
final class MirrorRun {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Duration SIGN_OF_LIFE = Duration.ofSeconds(5);
    private static final Duration LONGEST_TIDY_PERIOD = Duration.ofMinutes(5);
    private static final int CUTS_FOR_NAMES = 3;
    private static final int KEYS_PER_DELETE = 1000;

    /** A mark whose log is being copied. It has no hold if its snapshots are not enough to start from. */
    private record Round(
            MirrorMark mark, MirrorProgress.@Nullable Hold hold, long beganNs, long orderMicros, List<String> doomed) {}

    private record Pending(Round round, MirrorMarks.Encoded encoded) {}

    private final MirrorContext context;
    private final Loop loop;
    private final Metadata metadata;
    private final Worker worker;
    private final Bucket mirror;
    private final MirrorMarks marks;
    private final LogCopy log;
    private final PackCrew crew;
    private final MirroredSnapshots snapshots;
    private final int timeline;

    private @Nullable CompletableFuture<Round> copying;
    private @Nullable Pending pending;
    private @Nullable Pending counted;
    private CompletableFuture<?> following = Done.now();
    private CompletableFuture<?> tidying = Done.now();
    private CompletableFuture<?> scrubbingLog = Done.now();
    private CompletableFuture<?> scrubbingSnapshots = Done.now();
    private int nextScrubbed;
    private List<String> doomed = List.of();
    private Optional<String> snapshotTrouble = Optional.empty();
    private boolean hasLostAny;
    private long roundDueNs;
    private long sweptNs;
    private long tidiedNs;
    private int nextTidied;
    private long committedNs;
    private long committedBytes;

    /** @param since as in {@link Mirror#since} */
    MirrorRun(MirrorContext context, Worker worker, Bucket mirror, long since, MirrorProgress.Claim claim) {
        this.context = context;
        this.loop = context.loop();
        this.metadata = context.metadata();
        this.worker = worker;
        this.mirror = mirror;
        this.timeline = claim.timeline();
        this.marks = new MirrorMarks(loop, mirror);
        this.log = context.logCopies().apply(mirror);
        this.crew = new PackCrew(context, log, claim.node(), since);
        this.snapshots = new MirroredSnapshots(context, worker, mirror);
        this.roundDueNs = loop.nowNs();
        this.sweptNs = loop.nowNs();
        this.tidiedNs = loop.nowNs();
        this.committedNs = loop.nowNs();
    }

    /** Goes on from the last mark. Call it once the claim is committed, since no earlier run deletes anything of a mark from then. */
    CompletableFuture<?> resume(MirrorProgress progress) {
        if (progress.wholeAsOfMicros() == 0) {
            return Done.now(); // A mark may name what has been lost.
        }
        return marks.last().thenCompose(last -> {
            if (last.filter(MirrorMarks.Last::whole).isEmpty()) {
                hasLostAny = true;
                return Done.now();
            }
            MirrorMark mark = last.get().mark();
            mark.state().shards().stream()
                    .flatMap(shard -> shard.chain().segments().stream())
                    .forEach(segment -> log.assume(segment.storedAs(), mark.lengthOf(segment)));
            return snapshots.assume(mark.state()).thenApply(done -> Done.DONE);
        });
    }

    void stop() {
        log.stop();
        snapshots.stop();
    }

    long copiedBytes() {
        return log.copiedBytes() + snapshots.copiedBytes();
    }

    /** By this node's own clock, the age of the last mark that this run has counted. */
    Optional<Duration> lag() {
        return Optional.ofNullable(counted)
                .map(last -> Duration.ofNanos(loop.nowNs() - last.round().beganNs()));
    }

    Optional<String> snapshotTrouble() {
        return snapshotTrouble;
    }

    /** The next step, for a state in which this run has the claim. Steps commit, so they must not overlap. Null if none is due. */
    @Nullable
    CompletableFuture<?> nextStep(ClusterState state, MirrorProgress progress) {
        if (pending != null && pending.encoded().number() < progress.claim().number()) {
            count(pending);
        }
        if (hasLostAny) {
            return disown(state, progress);
        }
        followSnapshots(state);
        tidyLog(state);
        scrub(state);
        if (pending != null) {
            return store(pending, state, progress);
        }
        if (copying == null && loop.nowNs() - roundDueNs >= 0) {
            roundDueNs = loop.nowNs() + Mirror.period(state).toNanos();
            copying = cut(CUTS_FOR_NAMES).thenCompose(this::copyLog);
        }
        if (copying != null && copying.isDone()) {
            CompletableFuture<Round> copied = copying;
            copying = null;
            return copied.thenCompose(round -> encode(round, progress.claim())).whenComplete((done, error) -> {
                if (error != null) {
                    roundDueNs = loop.nowNs() + PAUSE.toNanos();
                }
            });
        }
        return copiedBytes() > committedBytes && loop.hasElapsed(committedNs, SIGN_OF_LIFE)
                ? marks.requireOpen(timeline).thenCompose(open -> commit(progress, state))
                : null;
    }

    /** The round under way may count on what is lost. Its mark may yet arrive, so that one is stored first. */
    private CompletableFuture<?> disown(ClusterState state, MirrorProgress progress) {
        if (progress.wholeAsOfMicros() != 0) {
            return commit(progress.noLongerWhole(), state);
        }
        hasLostAny = false;
        if (pending != null) {
            pending = new Pending(withoutHold(pending.round()), pending.encoded());
        }
        copying = copying == null ? null : copying.thenApply(MirrorRun::withoutHold);
        return Done.now();
    }

    private static Round withoutHold(Round round) {
        return new Round(round.mark(), null, round.beganNs(), round.orderMicros(), List.of());
    }

    private CompletableFuture<?> commit(MirrorProgress next, ClusterState seen) {
        return metadata.commit(next.replacing(seen)).thenRun(() -> {
            committedNs = loop.nowNs();
            committedBytes = copiedBytes();
        });
    }

    /** It tries for a cut during which no name has changed, so that the log has no write to an index that the state lacks. */
    private CompletableFuture<Round> cut(int attempts) {
        boolean countsOrder = OrderCeiling.isKeptIn(metadata.state());
        long orderMicros = countsOrder ? metadata.heardOrderMicros() : 0;
        if (!metadata.knowsTime() || orderMicros < 0) {
            return failedFuture(Failure.retryable("this node does not know the cluster's time yet"));
        }
        long beganNs = loop.nowNs();
        long asOfMicros = metadata.nowMicros() - MirrorProgress.CLOCK_SLACK_MICROS;
        return metadata.sync().thenCompose(synced -> {
            ClusterState state = metadata.state();
            Optional<MirroredSnapshots.Choice> choice = snapshots.choose(state);
            List<String> unnamed = doomed;
            return LogCut.after(context, state).thenCompose(logs -> {
                if (attempts > 1 && ArchiveState.namesVersion(metadata.state()) != ArchiveState.namesVersion(state)) {
                    return cut(attempts - 1);
                }
                MirrorMark mark = MirrorMark.of(
                        state,
                        logs,
                        choice.map(MirroredSnapshots.Choice::values).orElse(Map.of()),
                        asOfMicros);
                MirrorProgress.Hold hold = choice.filter(chosen -> MirroredSnapshots.leadsAsFar(mark, state))
                        .map(chosen -> new MirrorProgress.Hold(
                                state.shardNumbers().stream()
                                        .map(mark::neededOf)
                                        .toList(),
                                chosen.currentMillis().orElse(ElapsedTime.millis(state))))
                        .orElse(null);
                return completedFuture(new Round(mark, hold, beganNs, orderMicros, unnamed));
            });
        });
    }

    private CompletableFuture<Round> copyLog(Round round) {
        return Futures.all(round.mark().state().shards().stream()
                        .map(shard -> Done.now()
                                .thenCompose(now -> log.extend(
                                        shard.number(),
                                        partsOf(round.mark(), shard.chain().segments()),
                                        crew)))
                        .toList())
                .thenApply(copied -> round);
    }

    private List<ReleasedLog.Part> partsOf(MirrorMark mark, List<Segment> segments) {
        return segments.stream()
                .filter(segment -> mark.lengthOf(segment) > 0)
                .map(segment -> context.partOf(segment, mark.lengthOf(segment)))
                .toList();
    }

    private CompletableFuture<Done> encode(Round round, MirrorProgress.Claim claim) {
        if (round.hold() == null) {
            throw Failure.retryable(snapshotTrouble.orElse("snapshots are being copied"));
        }
        MirrorMarks.Encoded before = counted == null ? null : counted.encoded();
        return worker.run(() -> new MirrorMarks.Encoded(round.mark(), claim, before, context.tuning()))
                .thenApply(encoded -> {
                    pending = new Pending(round, encoded);
                    return Done.DONE;
                });
    }

    private CompletableFuture<?> store(Pending mark, ClusterState state, MirrorProgress progress) {
        return marks.store(mark.encoded()).thenCompose(stored -> {
            MirrorProgress.Hold hold = hasLostAny ? null : mark.round().hold();
            return commit(
                    hold == null
                            ? progress.marked(0, 0, progress.hold())
                            : progress.marked(
                                    mark.round().mark().asOfMicros(),
                                    mark.round().orderMicros(),
                                    hold),
                    state);
        });
    }

    /** The mark is committed, so no promotion and no later run goes on from an earlier one. */
    private void count(Pending mark) {
        long earlierImage = counted == null ? -1 : counted.encoded().image();
        if (earlierImage != mark.encoded().image()) {
            long kept = earlierImage < 0 ? mark.encoded().image() : earlierImage;
            loop.schedule(context.tuning().listingLag(), () -> loop.detach(marks.trim(timeline, kept)));
        }
        counted = mark;
        pending = null;
        if (!mark.round().doomed().isEmpty()) {
            doomed = List.of();
            loop.detach(delete(mark.round().doomed()));
        }
    }

    private Duration tidyPeriod(ClusterState state) {
        return Collections.min(List.of(
                LONGEST_TIDY_PERIOD,
                Erasure.period(Duration.ofMillis(state.settings().retentionMillis()))));
    }

    private void followSnapshots(ClusterState state) {
        if (!following.isDone() || state.layout().isEmpty()) {
            return;
        }
        CompletableFuture<?> work;
        if (snapshots.hasDamage()) {
            hasLostAny |= snapshots.forgetDamage();
            work = Done.now();
        } else if (loop.hasElapsed(sweptNs, tidyPeriod(state))) {
            sweptNs = loop.nowNs();
            work = snapshots.sweep().thenAccept(swept -> {
                doomed = swept.doomed();
                hasLostAny |= swept.hasLostAny();
            });
        } else {
            work = snapshots.follow(state);
        }
        following = work.handle((done, error) -> snapshotTrouble = Optional.ofNullable(error)
                        .map(failed -> Failure.of(failed).getMessage()))
                .thenCompose(trouble -> loop.sleep(PAUSE));
        loop.detach(following);
    }

    /** One shard at a time, and each once in a period. */
    private void tidyLog(ClusterState state) {
        if (counted == null
                || !tidying.isDone()
                || !loop.hasElapsed(
                        tidiedNs, tidyPeriod(state).dividedBy(state.shards().size()))) {
            return;
        }
        tidiedNs = loop.nowNs();
        MirrorMark mark = counted.round().mark();
        int shard = nextTidied;
        nextTidied = (shard + 1) % state.shards().size();
        Chain chain = mark.state().shard(shard).chain();
        tidying = Done.now()
                .thenCompose(now -> log.tidy(
                        shard,
                        partsOf(
                                mark,
                                chain.segments().subList(0, chain.segments().size() - 1)),
                        id -> chain.fate(id) instanceof Fate.Dead))
                .thenCompose(tidied -> {
                    hasLostAny |= tidied.hasLostAny();
                    return delete(tidied.needless());
                });
        loop.detach(tidying);
    }

    /** The log and the snapshots each rest for a period in every pass. A bucket that does not answer shows in the lag. */
    private void scrub(ClusterState state) {
        if (scrubbingLog.isDone()) {
            int shard = nextScrubbed;
            nextScrubbed = (shard + 1) % state.shards().size();
            scrubbingLog = loop.sleep(tidyPeriod(state).dividedBy(state.shards().size()))
                    .thenCompose(rested -> log.scrub(shard, () -> hasLostAny = true));
            loop.detach(scrubbingLog);
        }
        if (scrubbingSnapshots.isDone()) {
            scrubbingSnapshots = loop.sleep(tidyPeriod(state)).thenCompose(rested -> snapshots.scrub());
            loop.detach(scrubbingSnapshots);
        }
    }

    /** The keys were listed before this looks for the fence, so none is a promoted cluster's. */
    private CompletableFuture<Done> delete(List<String> keys) {
        CompletableFuture<Done> deleted = Done.now();
        for (List<String> some :
                keys.stream().gather(Gatherers.windowFixed(KEYS_PER_DELETE)).toList()) {
            deleted =
                    deleted.thenCompose(before -> marks.requireOpen(timeline)).thenCompose(open -> mirror.delete(some));
        }
        return deleted;
    }
}
