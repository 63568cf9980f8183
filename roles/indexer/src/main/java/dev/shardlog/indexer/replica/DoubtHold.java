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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Keeps a replica from serving what an upgrade has guessed, while {@link UpgradeDoubts} are held. It lives on the loop.
 *
 * <p>Each shard's doubts are read once. So ask only when the replica has applied what was logged before the upgrade.
 */
public final class DoubtHold {
    private static final String REMEDY =
            "whose state the upgrade from 0.2.0 had to guess; check GET /_log/doubts, and run 'shardlog set doubts=accepted'";

    private final IndexerContext around;
    private final Replica replica;
    private final Applier applier;
    private final Map<Integer, CompletableFuture<List<Rejection>>> byShard = new HashMap<>();
    private boolean hasFoundAny;

    DoubtHold(IndexerContext around, Replica replica, Applier applier) {
        this.around = around;
        this.replica = replica;
        this.applier = applier;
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
            hasFoundAny |= found.stream().anyMatch(doubts -> !doubts.isEmpty());
            found.stream().flatMap(List::stream).filter(isAsked).findAny().ifPresent(doubt -> {
                throw Failure.retryable("[" + doubt.index() + "] has documents " + REMEDY);
            });
            return Done.DONE;
        });
    }

    private CompletableFuture<List<Rejection>> doubtsOf(int shard) {
        List<Integer> shards = replica.partition().shards();
        return byShard.compute(
                shard,
                (same, known) -> known != null && !known.isCompletedExceptionally()
                        ? known
                        : replica.onceApplied(
                                new long[shards.size()],
                                () -> applier.doubts(shards.indexOf(shard)).list(index -> true)));
    }

    private boolean isOn() {
        boolean on = UpgradeDoubts.areHeld(around.metadata().state());
        if (!on) {
            byShard.clear();
            hasFoundAny = false;
        }
        return on;
    }

    /** What health should say. It may come one call late. */
    public Optional<String> problem() {
        if (isOn()
                && replica.hasCaughtUp()
                && byShard.size() < replica.partition().shards().size()) {
            around.loop().detach(pass(replica.partition().shards(), doubt -> false));
        }
        return hasFoundAny
                ? Optional.of("partition " + replica.partition().id() + " has documents " + REMEDY)
                : Optional.empty();
    }
}
