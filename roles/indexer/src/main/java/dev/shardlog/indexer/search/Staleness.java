package dev.shardlog.indexer.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.replica.Replica;
import dev.shardlog.indexer.segments.Frontier;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** How far a search may be out of date: it reflects every write that was acknowledged this long before it began. */
final class Staleness {
    private Staleness() {}

    static long millisOf(List<Replica> replicas) {
        long millis = 0;
        for (Replica replica : replicas) {
            millis = Math.max(millis, replica.lag().stalenessMillis());
        }
        return millis;
    }

    /** Completes with the staleness, after bringing it down to {@code mostMillis} where that takes only a moment. */
    static CompletableFuture<Long> reduceTo(
            Loop loop, long mostMillis, List<String> scopes, List<Replica> replicas, LogSource log) {
        long millis = millisOf(replicas);
        return millis <= mostMillis
                ? completedFuture(millis)
                : Futures.all(replicas.stream()
                                .map(replica -> reduceOne(loop, mostMillis, scopes, replica, log))
                                .toList())
                        .thenApply(Collections::max);
    }

    private static CompletableFuture<Long> reduceOne(
            Loop loop, long mostMillis, List<String> scopes, Replica replica, LogSource log) {
        long millis = replica.lag().stalenessMillis();
        List<String> indexes = scopes.stream().map(Names::nameOf).toList();
        Frontier frontier = replica.frontier();
        boolean lagsInOthers = frontier.hasSkipped()
                && Collections.disjoint(frontier.skippedFrom().keySet(), indexes);
        if (millis <= mostMillis || (replica.lag().isLagging() && !lagsInOthers)) {
            return completedFuture(millis);
        }
        return tailsOf(loop, replica, log)
                .thenCompose(tails -> replica.awaitSearchable(tails, indexes))
                .thenApply(reached -> 0L)
                .exceptionally(error -> {
                    var _ = Failure.of(error);
                    return millis;
                });
    }

    /** Nobody knows the tail of a shard that is changing writers, so it waits for as long as a write would. */
    private static CompletableFuture<IndexerMessages.Target> tailsOf(Loop loop, Replica replica, LogSource log) {
        long startNs = loop.nowNs();
        return loop.retry(
                loop.timings().tailPoll(),
                () -> !loop.hasElapsed(startNs, loop.timings().backendSilence()),
                () -> log.tails(replica.partition().shards())
                        .thenApply(tails ->
                                IndexerMessages.Target.of(replica.partition(), shard -> Access.tailIn(tails, shard))));
    }
}
