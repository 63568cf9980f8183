package dev.shardlog.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.archive.Archive;
import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.ReadBack;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.Promotion;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.cluster.TimelineJump;
import dev.shardlog.documents.mapping.RecoveredNames;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * One run of {@code promote}.
 *
 * <ol>
 *   <li>Unless the operator has given an {@link Intent}, it makes sure that the old cluster gives no sign of life.
 *   <li>It stores the fence. From then on the old cluster counts no mark, and deletes nothing that the last one names.
 *   <li>It reads the last mark, and reads back what that names.
 *   <li>It stores the new cluster's first state as the archive of a new timeline.
 * </ol>
 *
 * It can be repeated until the new cluster has run. Each run takes a timeline of its own, which ends the earlier ones.
 */
public final class MirrorPromotion {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int ATTEMPTS = 30;

    /**
     * How often the bucket must show the question unanswered, a pause apart. Services look every 2 s, so this leaves time for a slow call
     * or a restart. Time alone would not do, since the old cluster cannot answer while the bucket is down.
     */
    private static final int SILENT_LOOKS = 15;

    /** The manual lets listings be a minute late. */
    private static final Duration LISTING_PATIENCE = Duration.ofSeconds(65);

    private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);
    private static final Duration AUDIT_PAUSE = Duration.ofSeconds(2);
    private static final int LEAST_AUDITS = 3;

    /** What is to become of the old cluster. */
    public enum Intent {
        /** It is taken for lost, and stops taking writes if it returns. While it runs, the promotion is refused. */
        FAIL_OVER,
        /** It stops taking writes, although it may be running. */
        STOP_OLD,
        /** It goes on, without this mirror. */
        DRILL
    }

    /** Knows how the log is laid out. */
    public interface Packs {
        /** Reads a shard's packs back, and raises {@code sound} to how many offsets a reader would get of each wanted segment. */
        CompletableFuture<?> verify(ReadBack copy, int shard, Map<SegmentId, Long> wanted, Map<SegmentId, Long> sound);
    }

    /**
     * @param first what the metadata members' disks must be given, in Raft term {@code term}
     * @param lacking what the bucket lacks of the mark, as lines for the operator
     * @param stopsOld whether the old cluster stops taking writes once it reaches this bucket
     */
    public record Result(MirrorMark mark, ClusterState first, int term, List<String> lacking, boolean stopsOld) {}

    private final Loop loop;
    private final Bucket folder;
    private final MirrorMarks marks;
    private final Archive archive;
    private final Packs packs;
    private final ReadBack.SnapshotVerifier verifier;

    public MirrorPromotion(Loop loop, Bucket folder, Packs packs, ReadBack.SnapshotVerifier verifier) {
        this.loop = loop;
        this.folder = folder;
        this.marks = new MirrorMarks(loop, folder);
        this.archive = new Archive(loop, folder);
        this.packs = packs;
        this.verifier = verifier;
    }

    /** Whether a cluster has run from this mirror, whose marks are then out of date. */
    public CompletableFuture<Boolean> hasRun() {
        return archive.read()
                .thenApply(read -> read.filter(found ->
                                !found.whole() || !found.state().members().isEmpty())
                        .isPresent());
    }

    /** The last mark so far. It changes nothing, and fails unless the mirror can be promoted. */
    public CompletableFuture<MirrorMarks.Last> look() {
        return hasRun().thenCombine(marks.last(), (hasRun, last) -> {
            if (hasRun) {
                throw Failure.conflict("this mirror has been promoted, and its cluster has run. If that has lost its"
                        + " disks, use 'shardlog recover'");
            }
            return last.orElseThrow(() -> new Failure(
                    Failure.Kind.NOT_FOUND, "this mirror has no mark, so its first copy was never finished"));
        });
    }

    /** Throws unless a cluster of these nodes can go on from the mark. */
    public static void requireFit(MirrorMark mark, Command.Create fresh) {
        ClusterState old = mark.state();
        if (fresh.settings().shards() != old.shards().size()) {
            throw Failure.invalid("the mirror has " + old.shards().size() + " shards, and that cannot change");
        }
        List<String> indexers = fresh.settings().expected(Role.INDEXER);
        if (indexers.isEmpty() != old.layout().isEmpty()) {
            throw Failure.invalid(
                    indexers.isEmpty()
                            ? "the mirror has indexes, so the cluster needs an indexer"
                            : "the mirror is of a plain log, so the cluster can have no indexers");
        }
        for (String name : indexers) {
            Subscription consumer = old.consumers().get(name);
            if (consumer != null && !consumer.indexer()) {
                throw Failure.invalid("a consumer is named " + name + ", so the cluster can have no such indexer");
            }
        }
    }

    /**
     * @param acceptsLoss whether to go on although the bucket lacks part of what it was given
     * @param nowMicros the date for the cluster's history
     */
    public CompletableFuture<Result> run(Command.Create fresh, Intent intent, boolean acceptsLoss, long nowMicros) {
        return look().thenCompose(last -> {
            requireFit(last.mark(), fresh);
            return settleOld(last.mark(), intent)
                    .thenCompose(stopsOld -> retry(marks::fence)
                            .thenCompose(fenced -> audited(
                                    new MirrorAudit(loop, folder, packs, verifier),
                                    acceptsLoss,
                                    loop.nowNs(),
                                    LEAST_AUDITS))
                            .thenCompose(found -> marks.latestTimeline()
                                    .thenCombine(archive.latestTimeline(), Math::max)
                                    .thenCompose(latest -> begin(found, fresh, latest + 1, nowMicros, stopsOld))));
        });
    }

    /**
     * Gives whether the old cluster has been told to stop, now or by an earlier run. One of an earlier level never is: it may give no
     * sign of life while it runs, and would stop at its upgrade.
     */
    private CompletableFuture<Boolean> settleOld(MirrorMark mark, Intent intent) {
        return retry(marks::isReplaced).thenCompose(isReplaced -> {
            if (isReplaced || intent == Intent.DRILL) {
                return completedFuture(isReplaced);
            }
            return (intent == Intent.FAIL_OVER ? requireSilence(mark) : Done.now())
                    .thenCompose(silent -> mark.state().format() < Mirror.STOP_LEVEL
                            ? completedFuture(false)
                            : retry(marks::markReplaced).thenApply(stored -> true));
        });
    }

    private CompletableFuture<Done> requireSilence(MirrorMark before) {
        return retry(marks::askForSignOfLife)
                .thenCompose(asked -> isAnswered(SILENT_LOOKS))
                .thenCompose(answered -> answered
                        ? completedFuture(true)
                        : look().thenApply(last -> last.mark().asOfMicros() != before.asOfMicros()))
                .thenApply(runs -> {
                    if (runs) {
                        throw Failure.conflict(
                                "nothing was changed, because the mirrored cluster is running. For a drill"
                                        + " beside it, add --drill. To take its place, so that it takes no more writes, add --stop-old");
                    }
                    return Done.DONE;
                });
    }

    private CompletableFuture<Boolean> isAnswered(int looksLeft) {
        return loop.sleep(PAUSE)
                .thenCompose(slept -> retry(marks::isAskedForSignOfLife))
                .thenCompose(stillAsked ->
                        stillAsked && looksLeft > 1 ? isAnswered(looksLeft - 1) : completedFuture(!stillAsked));
    }

    /**
     * Only a listing leads to a pack. So nothing counts as lost before an audit that began once listings had had their time, and showed
     * the fence, which is younger than all that the mark names.
     */
    private CompletableFuture<MirrorAudit.Findings> audited(
            MirrorAudit audit, boolean acceptsLoss, long fencedNs, int leastAudits) {
        boolean isDue = leastAudits <= 1 && loop.hasElapsed(fencedNs, LISTING_PATIENCE);
        return (isDue ? retry(marks::isFenceListed) : completedFuture(false))
                .thenCompose(isFinal -> look().thenCompose(last -> retry(() -> audit.run(last)))
                        .thenCompose(found -> {
                            if (found.lacking().isEmpty() || (isFinal && acceptsLoss)) {
                                return completedFuture(found);
                            }
                            if (isFinal) {
                                throw Failure.conflict(
                                        "the mirror is fenced, but its bucket has lost, damaged or does not serve:\n"
                                                + found.lacking().stream()
                                                        .limit(10)
                                                        .collect(Collectors.joining("\n"))
                                                + "\nRestore that and repeat this, or add --accept-loss");
                            }
                            if (isDue && loop.hasElapsed(fencedNs, LONGEST_WAIT)) {
                                throw Failure.retryable(
                                        "the mirror is fenced, but its bucket's listings still leave out"
                                                + " the fence, so nothing shows what it has. Repeat this later");
                            }
                            return loop.sleep(AUDIT_PAUSE)
                                    .thenCompose(slept -> audited(audit, acceptsLoss, fencedNs, leastAudits - 1));
                        }));
    }

    private CompletableFuture<Result> begin(
            MirrorAudit.Findings found, Command.Create fresh, int timeline, long nowMicros, boolean stopsOld) {
        TimelineJump.requireRoomFor(timeline);
        MirrorMark mark = found.left();
        requireFit(mark, fresh);
        Promotion promotion = new Promotion(mark, fresh);
        TimelineJump jump = promotion.jumpTo(timeline, loop.random().nextLong());
        // A deletion may have begun between the mark's state and its ends.
        Command names = RecoveredNames.command(
                jump,
                new ProducerId(nowMicros, loop.random().nextLong()),
                RecoveredNames.LostDrops.ANYWHERE,
                found.lacking().isEmpty() ? RecoveredNames.Damage.NONE : RecoveredNames.Damage.LOG_AND_SNAPSHOTS);
        String event = "promoted a mirror that was whole as of " + instantOf(mark);
        ClusterState first =
                promotion.firstState(jump, new Command.Signed("promote", nowMicros, new Command.Noted(event, names)));
        return retry(() -> archive.claimUpTo(timeline))
                .thenCompose(claimed -> retry(() -> archive.putImage(first)))
                .thenApply(stored -> new Result(mark, first, jump.firstTerm(), found.lacking(), stopsOld));
    }

    public static Instant instantOf(MirrorMark mark) {
        return Instant.ofEpochMilli(mark.asOfMicros() / 1000);
    }

    private <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> attempt) {
        int[] left = {ATTEMPTS};
        return loop.retry(PAUSE, () -> --left[0] > 0, attempt);
    }
}
