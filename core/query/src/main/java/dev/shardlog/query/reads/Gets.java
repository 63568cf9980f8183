package dev.shardlog.query.reads;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a document from a replica that has applied its shard's confirmed tail. If the shard has been quiet, the replica
 * is asked while the tail is being confirmed, and its answer stands if it had come that far.
 */
final class Gets {
    /** The shards of one writer whose tails will be asked for when this turn of the loop ends. */
    private record Round(Set<Integer> shards, CompletableFuture<Map<Integer, Long>> tails) {}

    /** @param quiet whether the tail before was the same */
    private record Seen(long tail, boolean quiet) {}

    private final Access access;
    private final ReplicaSelector replicas;
    private final Map<String, Round> rounds = new HashMap<>();
    private final Map<Integer, Seen> seen = new HashMap<>();

    Gets(Access access, Network network) {
        this.access = access;
        this.replicas = new ReplicaSelector(access, network);
    }

    CompletableFuture<IndexerMessages.Found> get(String scope, String id) {
        int shard = Write.shardOf(
                Names.nameOf(scope), id, access.metadata.state().shards().size());
        CompletableFuture<Long> confirmed = access.persist(() -> tailOf(shard));
        Seen last = seen.get(shard);
        CompletableFuture<IndexerMessages.Found> early = last != null && last.quiet()
                ? ask(new IndexerMessages.GetDocument(shard, last.tail(), scope, id))
                : null;
        return confirmed.thenCompose(tail -> {
            seen.put(shard, new Seen(tail, last != null && last.tail() == tail));
            IndexerMessages.GetDocument get = new IndexerMessages.GetDocument(shard, tail, scope, id);
            return early == null
                    ? ask(get)
                    : early.thenCompose(found -> found.applied() >= tail ? completedFuture(found) : ask(get));
        });
    }

    private CompletableFuture<IndexerMessages.Found> ask(IndexerMessages.GetDocument get) {
        return replicas.any(access.metadata.state().layout().replicasOf(get.shard()), again -> get);
    }

    /** Joins only a round that has not been sent, since an earlier answer might lack a write that this get must see. */
    private CompletableFuture<Long> tailOf(int shard) {
        Round round = rounds.computeIfAbsent(
                access.metadata.state().shard(shard).owner(),
                writer ->
                        new Round(new TreeSet<>(), completedFuture(writer).thenComposeAsync(this::send, access.loop)));
        round.shards().add(shard);
        return round.tails().thenApply(tails -> Access.tailIn(tails, shard));
    }

    private CompletableFuture<Map<Integer, Long>> send(String writer) {
        return access.tails.apply(
                List.copyOf(requireNonNull(rounds.remove(writer)).shards()));
    }
}
