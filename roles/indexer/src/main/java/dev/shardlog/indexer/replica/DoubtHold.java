package dev.shardlog.indexer.replica;

import dev.shardlog.cluster.UpgradeDoubts;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Rejection;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/**
 * Keeps a replica from serving what an upgrade has guessed, while {@link UpgradeDoubts} are held. It lives on the loop.
 *
 * <p>Until the replica has caught up, more doubts can come, so each request reads them. Afterwards they can only go.
 */
public final class DoubtHold {
    private static final String REMEDY =
            "whose state the upgrade from 0.2.0 had to guess; check GET /_log/doubts, and run 'shardlog set doubts=accepted'";

    private static final Duration KEPT_FOR = Duration.ofSeconds(1);

    private final IndexerContext around;
    private final Replica replica;
    private final Applier applier;
    private final Map<Integer, CompletableFuture<List<Rejection>>> byShard = new HashMap<>();
    private long clearedNs;
    private boolean hasFoundAny;

    DoubtHold(IndexerContext around, Replica replica, Applier applier) {
        this.around = around;
        this.replica = replica;
        this.applier = applier;
        this.clearedNs = around.loop().nowNs();
    }

    /** Gives a get's answer, or fails transiently if its document is held. */
    <T> CompletableFuture<T> pass(IndexerMessages.GetDocument get, CompletableFuture<T> answer) {
        return answer.thenCompose(found -> pass(
                        List.of(get.shard()),
                        doubt -> get.id().equals(doubt.id()) && doubt.index().equals(Names.nameOf(get.index())))
                .thenApply(passed -> found));
    }

    /** Gives the replicas, or fails transiently if they hold a document of these indexes. */
    public static CompletableFuture<List<Replica>> passAll(List<Replica> replicas, List<String> scopes) {
        if (replicas.isEmpty() || !replicas.getFirst().rejections().hold().isOn()) {
            return CompletableFuture.completedFuture(replicas);
        }
        Predicate<Rejection> isAsked =
                doubt -> scopes.stream().map(Names::nameOf).anyMatch(doubt.index()::equals);
        return Futures.all(replicas.stream()
                        .map(each ->
                                each.rejections().hold().pass(each.partition().shards(), isAsked))
                        .toList())
                .thenApply(passed -> replicas);
    }

    private CompletableFuture<Done> pass(List<Integer> shards, Predicate<Rejection> isAsked) {
        if (!isOn()) {
            return Done.now();
        }
        return Futures.all(shards.stream().map(this::doubtsOf).toList()).thenApply(found -> {
            found.stream().flatMap(List::stream).filter(isAsked).findAny().ifPresent(doubt -> {
                throw Failure.retryable("[" + doubt.index() + "] has documents " + REMEDY);
            });
            return Done.DONE;
        });
    }

    private CompletableFuture<List<Rejection>> doubtsOf(int shard) {
        List<Integer> shards = replica.partition().shards();
        CompletableFuture<List<Rejection>> known = byShard.get(shard);
        if (known == null || known.isCompletedExceptionally()) {
            known = replica.onceApplied(
                    new long[shards.size()],
                    index -> true,
                    () -> applier.doubts(shards.indexOf(shard)).list(index -> true));
            if (replica.hasCaughtUp()) {
                byShard.put(shard, known);
            }
        }
        return known;
    }

    private boolean isOn() {
        return UpgradeDoubts.areHeld(around.metadata().state());
    }

    /** Reads again the shards that had any. */
    private void refresh() {
        clearedNs = around.loop().nowNs();
        byShard.values()
                .removeIf(known -> known.state() == Future.State.SUCCESS
                        && !known.resultNow().isEmpty());
        around.loop()
                .detach(Futures.all(replica.partition().shards().stream()
                                .map(this::doubtsOf)
                                .toList())
                        .thenAccept(found -> hasFoundAny = found.stream().anyMatch(doubts -> !doubts.isEmpty())));
    }

    /** What health should say. Call it often. */
    public Optional<String> problem() {
        if (isOn()
                && replica.hasCaughtUp()
                && (byShard.isEmpty() || around.loop().hasElapsed(clearedNs, KEPT_FOR))) {
            refresh();
        }
        return hasFoundAny && isOn()
                ? Optional.of("partition " + replica.partition().id() + " has documents " + REMEDY)
                : Optional.empty();
    }
}
