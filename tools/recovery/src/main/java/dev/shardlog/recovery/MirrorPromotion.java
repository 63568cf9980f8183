package dev.shardlog.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.archive.Archive;
import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.archive.mirror.MirrorContext;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.Promotion;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.cluster.TimelineJump;
import dev.shardlog.documents.mapping.RecoveredNames;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.ProducerId;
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
 *   <li>It stores the fence. From then on the old cluster counts no mark, and deletes nothing that the last one names.
 *   <li>It reads the last mark, and checks that the bucket has what that names.
 *   <li>It stores the new cluster's first state as the archive of a new timeline.
 * </ol>
 *
 * It can be repeated until the new cluster has run. Each run takes a timeline of its own, which ends the earlier ones.
 */
public final class MirrorPromotion {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int ATTEMPTS = 30;

    /** Knows how the log is laid out. */
    public interface Packs {
        /** By a listing, how many offsets a reader would find of each segment of a shard. */
        CompletableFuture<Map<SegmentId, Long>> listedIn(Bucket mirror, int shard);
    }

    /**
     * @param first what the metadata members' disks must be given, in Raft term {@code term}
     * @param lacking what the bucket lacks of the mark, as lines for the operator
     */
    public record Result(MirrorMark mark, ClusterState first, int term, List<String> lacking) {}

    private final Loop loop;
    private final Bucket folder;
    private final MirrorMarks marks;
    private final Archive archive;
    private final Packs packs;
    private final MirrorContext.Manifests manifests;

    public MirrorPromotion(Loop loop, Bucket folder, Packs packs, MirrorContext.Manifests manifests) {
        this.loop = loop;
        this.folder = folder;
        this.marks = new MirrorMarks(loop, folder);
        this.archive = new Archive(loop, folder);
        this.packs = packs;
        this.manifests = manifests;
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
    public CompletableFuture<Result> run(Command.Create fresh, boolean acceptsLoss, long nowMicros) {
        return look().thenAccept(last -> requireFit(last.mark(), fresh))
                .thenCompose(fit -> retry(marks::fence))
                .thenCompose(fenced -> audited(acceptsLoss, ATTEMPTS))
                .thenCompose(found -> marks.latestTimeline()
                        .thenCombine(archive.latestTimeline(), Math::max)
                        .thenCompose(latest -> begin(found, fresh, latest + 1, nowMicros)));
    }

    /** Listings may be late, so it looks again for a while. */
    private CompletableFuture<MirrorAudit> audited(boolean acceptsLoss, int attempts) {
        return look().thenCompose(last -> retry(() -> MirrorAudit.run(last, folder, packs, manifests)))
                .thenCompose(audit -> {
                    if (audit.lacking().isEmpty() || (attempts == 1 && acceptsLoss)) {
                        return completedFuture(audit);
                    }
                    if (attempts == 1) {
                        throw Failure.conflict("the mirror is fenced, but its bucket lacks part of it:\n"
                                + audit.lacking().stream().limit(10).collect(Collectors.joining("\n"))
                                + "\nRestore that and repeat this, or add --accept-loss");
                    }
                    return loop.sleep(PAUSE).thenCompose(slept -> audited(acceptsLoss, attempts - 1));
                });
    }

    private CompletableFuture<Result> begin(MirrorAudit found, Command.Create fresh, int timeline, long nowMicros) {
        TimelineJump.requireRoomFor(timeline);
        MirrorMark mark = found.left();
        requireFit(mark, fresh);
        Promotion promotion = new Promotion(mark, fresh);
        TimelineJump jump = promotion.jumpTo(timeline, loop.random().nextLong());
        // A deletion may have begun between the mark's state and its ends.
        Command names = RecoveredNames.command(
                jump, new ProducerId(nowMicros, loop.random().nextLong()), RecoveredNames.LostDrops.ANYWHERE);
        String event = "promoted a mirror that was whole as of " + instantOf(mark);
        ClusterState first =
                promotion.firstState(jump, new Command.Signed("promote", nowMicros, new Command.Noted(event, names)));
        return retry(() -> archive.claimUpTo(timeline))
                .thenCompose(claimed -> retry(() -> archive.putImage(first)))
                .thenApply(stored -> new Result(mark, first, jump.firstTerm(), found.lacking()));
    }

    public static Instant instantOf(MirrorMark mark) {
        return Instant.ofEpochMilli(mark.asOfMicros() / 1000);
    }

    private <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> attempt) {
        int[] left = {ATTEMPTS};
        return loop.retry(PAUSE, () -> --left[0] > 0, attempt);
    }
}
