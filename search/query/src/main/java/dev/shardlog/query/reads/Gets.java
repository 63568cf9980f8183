package dev.shardlog.query.reads;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.IndexerMessages.Found;
import dev.shardlog.query.messages.IndexerMessages.GetDocument;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a document from a replica that has applied its shard's writes to it, up to a confirmed tail. The replica is asked as soon as the writer has
 * claimed a tail, and its answer stands if it had come as far as the tail that is then confirmed.
 */
final class Gets {
    /** With more, a writer would search long, and one of them would wait for the log anyway. */
    private static final int MOST_IDS = 8;

    /** The shards of one writer whose tails will be asked for when this turn of the loop ends. */
    private record Round(
            Set<Integer> shards,
            List<String> ids,
            CompletableFuture<Map<Integer, Long>> claimed,
            CompletableFuture<Map<Integer, Long>> confirmed) {}

    /** @param early the answer of a replica that was asked before the position was confirmed */
    private record Tail(long position, @Nullable CompletableFuture<Found> early) {}

    private final Access access;
    private final ReplicaSelector replicas;
    private final Map<String, Round> rounds = new HashMap<>();

    Gets(Access access, Network network) {
        this.access = access;
        this.replicas = new ReplicaSelector(access, network);
    }

    CompletableFuture<Found> get(String scope, String id, int mostBytes) {
        int shard = Write.shardOf(
                Names.nameOf(scope), id, access.metadata.state().shards().size());
        LongFunction<CompletableFuture<Found>> ask =
                tail -> replicas.anyOf(shard, again -> new GetDocument(shard, tail, scope, id, mostBytes));
        return access.persist(() -> tailOf(shard, id, ask))
                .thenCompose(tail -> tail.early() == null
                        ? ask.apply(tail.position())
                        : tail.early()
                                .thenCompose(found -> found.applied() >= tail.position()
                                        ? completedFuture(found)
                                        : ask.apply(tail.position())));
    }

    /** Joins only a round that has not been sent, since an earlier answer might lack a write that this get must see. */
    private CompletableFuture<Tail> tailOf(int shard, String id, LongFunction<CompletableFuture<Found>> ask) {
        Round round = rounds.computeIfAbsent(
                access.metadata.state().shard(shard).owner(),
                writer -> new Round(
                        new TreeSet<>(),
                        new ArrayList<>(),
                        new CompletableFuture<>(),
                        completedFuture(writer).thenComposeAsync(this::send, access.loop)));
        round.shards().add(shard);
        round.ids().add(id);
        CompletableFuture<Found> early = round.claimed().thenCompose(tails -> ask.apply(Access.tailIn(tails, shard)));
        return round.confirmed()
                .thenApply(tails -> new Tail(
                        Access.tailIn(tails, shard),
                        round.claimed().getNow(Map.of()).containsKey(shard) ? early : null));
    }

    private CompletableFuture<Map<Integer, Long>> send(String writer) {
        Round round = requireNonNull(rounds.remove(writer));
        return access.tails.of(
                List.copyOf(round.shards()),
                round.ids().size() <= MOST_IDS ? round.ids() : List.of(),
                round.claimed()::complete);
    }
}
