package dev.shardlog.search;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Shard;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.search.Searching.View;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Documents and search. It lives on a loop, and its calls never throw. They fail with {@code NOT_FOUND} for a missing
 * index, {@code INVALID} for a bad or unsupported request, {@code CONFLICT} for an index that exists already, and in a
 * passing way when some shard cannot be covered. A request body may be empty.
 */
public final class SearchClient {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(20);
    private static final Duration SYNC_PATIENCE = Duration.ofSeconds(1);

    private final Loop loop;
    private final Metadata metadata;
    private final Function<List<Integer>, CompletableFuture<Map<Integer, Long>>> tails;
    private final Mappings mappings = new Mappings();
    private final Replicas getters;
    private final Scatter scatter;
    private final Searching searching;

    /** @param tails {@code LogReader::tails} */
    public SearchClient(
            Loop loop,
            Network network,
            Metadata metadata,
            Function<List<Integer>, CompletableFuture<Map<Integer, Long>>> tails) {
        this.loop = loop;
        this.metadata = metadata;
        this.tails = tails;
        this.getters = new Replicas(loop, network, metadata);
        this.scatter = new Scatter(loop, network, metadata);
        this.searching = new Searching(loop, mappings, scatter, () -> begin().thenCompose(ready -> view()));
    }

    /** {@code PUT /INDEX}. */
    public CompletableFuture<Reply> createIndex(String index, byte[] request) {
        return begin(index).thenCompose(ready -> {
            Map<String, Field> fields = MappingJson.parse(Json.read(request));
            AtomicBoolean mayHaveLanded = new AtomicBoolean();
            return persist(() -> metadata.sync().thenCompose(state -> create(state, index, fields, mayHaveLanded)))
                    .thenApply(state -> Json.reply(
                            200,
                            Json.object()
                                    .put("acknowledged", true)
                                    .put("shards_acknowledged", true)
                                    .put("index", index)));
        });
    }

    private CompletableFuture<ClusterState> create(
            ClusterState state, String index, Map<String, Field> fields, AtomicBoolean mayHaveLanded) {
        Mapping existing = mappings.find(state, index);
        if (existing == null) {
            mayHaveLanded.set(true);
            return metadata.commit(mappings.extend(state, index, fields)).exceptionally(SearchClient::retryConflict);
        }
        if (mayHaveLanded.get() && existing.fields().entrySet().containsAll(fields.entrySet())) {
            return completedFuture(state);
        }
        throw Failure.conflict("index [" + index + "] already exists");
    }

    /** {@code GET /INDEX/_mapping}. */
    public CompletableFuture<Reply> mapping(String index) {
        return begin(index).thenCompose(ready -> persist(metadata::sync)).thenApply(state -> {
            ObjectNode json = Json.object();
            json.putObject(index).set("mappings", MappingJson.render(mappingOf(state, index)));
            return Json.reply(200, json);
        });
    }

    /** {@code GET /INDEX/_doc/ID}. It reflects every write acknowledged before the call. */
    public CompletableFuture<Reply> get(String index, String id) {
        return begin(index)
                .thenCompose(state -> {
                    int shard = Write.shardOf(index, id, state.shards().size());
                    return tailsOf(List.of(shard))
                            .thenApply(found ->
                                    new Messages.GetDocument(shard, requireNonNull(found.get(shard)), index, id))
                            .thenCompose(get -> getters.any(state.shard(shard).replicas(), again -> get));
                })
                .thenCompose(found -> found.indexExists()
                        ? completedFuture(found)
                        // The replica may not have heard yet of an index that was created empty.
                        : view().thenApply(view -> mappingOf(view.state(), index))
                                .thenApply(mapping -> found))
                .thenApply(found -> render(index, id, found.document()));
    }

    private static Reply render(String index, String id, @Nullable Document document) {
        ObjectNode json = Json.object().put("_index", index).put("_id", id);
        if (document == null) {
            return Json.reply(404, json.put("found", false));
        }
        json.put("_version", document.version())
                .put("_seq_no", document.seqNo())
                .put("_primary_term", 1)
                .put("found", true);
        SearchRequest.putSource(json, document);
        return Json.reply(200, json);
    }

    /** {@code POST /INDEX/_refresh}. Every later search reflects every write acknowledged before the call. */
    public CompletableFuture<Reply> refresh(String index) {
        return begin(index)
                .thenCompose(state ->
                        tailsOf(state.shards().stream().map(Shard::number).toList()))
                .thenCompose(found -> persist(() -> Refreshes.raise(metadata, found)))
                .thenCompose(scatter::touch)
                // Only now is an index that those writes created sure to be in the metadata.
                .thenCompose(searchable -> persist(metadata::sync))
                .thenApply(state -> {
                    mappingOf(state, index);
                    ObjectNode json = Json.object();
                    putShards(json, state);
                    return Json.reply(200, json);
                });
    }

    /** {@code _search} and {@code _count}. */
    public Searching searching() {
        return searching;
    }

    /** Has every replica of a shard hash its documents at one position, at or past the shard's present tail. */
    public CompletableFuture<Reply> digest(int shard) {
        return begin().thenCompose(state -> {
            List<String> replicas = state.shard(shard).replicas();
            return persist(() -> tailsOf(List.of(shard))
                    .thenCompose(found -> askAll(replicas, new Messages.HoldShard(shard))
                            .thenApply(held -> Math.max(Collections.max(held), requireNonNull(found.get(shard)))))
                    .thenCompose(position -> askAll(replicas, new Messages.DigestShard(shard, position))
                            .thenApply(digests -> render(shard, position, replicas, digests))));
        });
    }

    private static Reply render(int shard, long position, List<String> replicas, List<Messages.Digest> digests) {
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
        return Json.reply(200, json);
    }

    private <R> CompletableFuture<List<R>> askAll(List<String> replicas, Request<R> request) {
        return Futures.all(
                replicas.stream().map(name -> getters.call(name, request)).toList());
    }

    private CompletableFuture<ClusterState> begin(String index) {
        return begin().thenApply(state -> {
            if (index.contains("*") || index.contains(",") || index.equals("_all")) {
                throw Failure.invalid("lists and patterns of indexes, such as [" + index + "], are not supported");
            }
            WriteRules.checkIndex(index);
            return state;
        });
    }

    private CompletableFuture<ClusterState> begin() {
        ClusterState state = metadata.state();
        if (state.version() == 0) {
            return failedFuture(Failure.retryable("this node has not heard from the metadata yet"));
        }
        return state.shard(0).replicas().isEmpty()
                ? failedFuture(Failure.invalid("this cluster has no indexers, so it has no documents or search"))
                : completedFuture(state);
    }

    private CompletableFuture<View> view() {
        if (!metadata.reachable()) {
            return completedFuture(new View(metadata.state(), false));
        }
        return loop.within(SYNC_PATIENCE, "reading the metadata", metadata.sync())
                .handle((state, error) -> new View(metadata.state(), error == null));
    }

    private Mapping mappingOf(ClusterState state, String index) {
        return mappings.resolve(state, index);
    }

    private CompletableFuture<Map<Integer, Long>> tailsOf(List<Integer> shards) {
        return persist(() -> tails.apply(shards).thenApply(found -> {
            for (int shard : shards) {
                if (!found.containsKey(shard)) {
                    throw Failure.retryable("shard " + shard + " has no writer that can confirm its tail");
                }
            }
            return found;
        }));
    }

    private <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> attempt) {
        long startNs = loop.nowNs();
        return loop.retry(RETRY_PAUSE, () -> !loop.hasElapsed(startNs, Replicas.PATIENCE), attempt);
    }

    /** For a commit that lost a race, and should be made again from a newer state. */
    static ClusterState retryConflict(Throwable error) {
        Failure failure = Failure.of(error);
        throw failure.kind() == Failure.Kind.CONFLICT ? Failure.retryable(failure.getMessage()) : failure;
    }

    static ObjectNode putShards(ObjectNode json, ClusterState state) {
        int shards = state.shards().size();
        return json.putObject("_shards")
                .put("total", shards)
                .put("successful", shards)
                .put("failed", 0);
    }
}
