package dev.shardlog.query;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.messages.RejectionMessages;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.reads.ChangeClient;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.query.reads.ExportClient;
import dev.shardlog.query.reads.RejectionFinder;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.Refresher;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.query.routing.Tails;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** The way to the indexers. It lives on a loop, and its calls never throw. They fail transiently when some shard cannot be covered. */
public final class SearchClient {
    private final Access access;
    private final ReplicaSelector indexers;
    private final Scatter scatter;
    private final Searching searching;
    private final Scrolling scrolling;
    private final PointsInTime pointsInTime;
    private final DocumentClient documents;
    private final TermLookups lookups;

    /** For a client that is in no zone. */
    public SearchClient(Loop loop, Network network, Metadata metadata, Tails tails) {
        this(loop, network, metadata, tails, SearchMemory.ofThisHeap(HeapPool.unlimited()), "");
    }

    /**
     * @param node where it runs
     */
    public SearchClient(Loop loop, Network network, Metadata metadata, Tails tails, SearchMemory memory, String node) {
        this.access = new Access(loop, network, metadata, node, tails);
        this.indexers = new ReplicaSelector(access, network);
        this.scatter = new Scatter(access, network, memory);
        this.searching = new Searching(access, scatter, memory);
        PinClient pins = new PinClient(access, scatter, indexers);
        this.scrolling = new Scrolling(loop, pins, searching);
        this.pointsInTime = new PointsInTime(pins, searching);
        this.documents = new DocumentClient(access, network, memory);
        this.lookups = new TermLookups(documents);
    }

    public TermLookups lookups() {
        return lookups;
    }

    public DocumentClient documents() {
        return documents;
    }

    /** {@code POST /INDEX/_refresh}. Every later search of those indexes reflects every write acknowledged before the call. */
    public CompletableFuture<JsonReply> refresh(String expression, String token) {
        Refresher refresher = documents.refresher;
        return access.begin()
                .thenCompose(state -> access.tailsOf(state.shardNumbers()))
                .thenCompose(tails -> access.read(Creations::areComplete)
                        // An index that those writes create may be in the metadata only once they are applied.
                        .thenCompose(complete -> complete
                                ? Done.now()
                                : namesOf(expression, token)
                                        .handle((names, missing) ->
                                                List.of(expression).equals(names))
                                        .thenCompose(isKnown -> isKnown
                                                ? Done.now()
                                                : refresher.reach(List.of(), tails, ReplicaSelector.PATIENCE)))
                        .thenCompose(known -> namesOf(expression, token))
                        .thenCompose(names -> (names.isEmpty()
                                        ? Done.now()
                                        : refresher.reach(names, tails, ReplicaSelector.PATIENCE))
                                .thenCompose(reached -> refresher.bind(names, tails))
                                .thenApply(bound -> names.size())))
                .thenApply(indexes -> {
                    ObjectNode json = Json.object();
                    putShards(json, access.metadata.state(), indexes);
                    return JsonReply.of(200, json);
                });
    }

    private CompletableFuture<List<String>> namesOf(String expression, String token) {
        return access.read(
                expression,
                token,
                (state, indexes) -> indexes.stream()
                        .map(index -> Names.nameOf(index.index()))
                        .toList());
    }

    public RejectionFinder rejections() {
        return new RejectionFinder(access, indexers, RejectionMessages.Kind.REJECTIONS);
    }

    public ExportClient exports() {
        return new ExportClient(access, indexers);
    }

    public ChangeClient changes() {
        return new ChangeClient(access, indexers);
    }

    public RejectionFinder doubts() {
        return new RejectionFinder(access, indexers, RejectionMessages.Kind.DOUBTS);
    }

    /** {@code _search} and {@code _count}. */
    public Searching searching() {
        return searching;
    }

    public Explaining explaining() {
        return new Explaining(access, searching);
    }

    public Scrolling scrolling() {
        return scrolling;
    }

    public PointsInTime pointsInTime() {
        return pointsInTime;
    }

    /** Has every replica of a shard hash its documents at one position, at or past the shard's present tail. */
    public CompletableFuture<JsonReply> digest(int shard) {
        return access.begin().thenCompose(state -> {
            List<String> replicas = state.layout().replicasOf(shard);
            return access.persist(() -> access.tailsOf(List.of(shard))
                    .thenCompose(found -> askAll(replicas, new IndexerMessages.HoldShard(shard))
                            .thenApply(held -> Math.max(Collections.max(held), requireNonNull(found.get(shard)))))
                    .thenCompose(position -> askAll(replicas, new IndexerMessages.DigestShard(shard, position))
                            .thenApply(digests -> render(shard, position, replicas, digests))));
        });
    }

    private static JsonReply render(
            int shard, long position, List<String> replicas, List<IndexerMessages.Digest> digests) {
        ObjectNode json = Json.object()
                .put("shard", shard)
                .put("agree", digests.stream().distinct().count() == 1);
        for (int i = 0; i < replicas.size(); i++) {
            json.withArrayProperty("replicas")
                    .addObject()
                    .put("indexer", replicas.get(i))
                    .put("position", position)
                    .put("documents", digests.get(i).documents())
                    .put("digest", digests.get(i).hash());
        }
        return JsonReply.of(200, json);
    }

    private <R> CompletableFuture<List<R>> askAll(List<String> replicas, Request<R> request) {
        return Futures.all(
                replicas.stream().map(name -> indexers.call(name, request)).toList());
    }

    /** Indexes share the shards, so any number of them has all, and none has none. */
    static ObjectNode putShards(ObjectNode json, ClusterState state, int indexes) {
        int shards = indexes == 0 ? 0 : state.shards().size();
        return json.putObject("_shards")
                .put("total", shards)
                .put("successful", shards)
                .put("failed", 0);
    }
}
