package dev.shardlog.query.reads;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.Rejection;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.messages.RejectionMessages;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Principal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code GET /_log/rejections} or {@code /_log/doubts}. It reflects every write acknowledged before the call. */
public final class RejectionFinder {
    public static final int MAX_PAGE = 1000;

    private static final String WITHHELD =
            "the index hides fields, so only a token that has the right 'write' too sees why";

    /** A place in the order of rejections: by shard, and then by position. */
    public record Cursor(int shard, long position) {
        public static final Cursor FIRST = new Cursor(0, 0);
    }

    private final Access access;
    private final ReplicaSelector replicas;
    private final RejectionMessages.Kind kind;

    public RejectionFinder(Access access, ReplicaSelector replicas, RejectionMessages.Kind kind) {
        this.kind = kind;
        this.access = access;
        this.replicas = replicas;
    }

    /** @param expression names, aliases and patterns, whether or not they exist */
    public CompletableFuture<JsonReply> page(String expression, Cursor from, int limit, Principal caller) {
        return access.read(state -> state)
                .thenCompose(state -> access.tailsOf(state.shardNumbers()))
                .thenCompose(tails -> {
                    ClusterState state = access.metadata.state();
                    return access.names
                            .run(state, expression, caller.name(), () -> namesOf(state, expression))
                            .thenCompose(indexes -> {
                                Pass pass = new Pass(state, indexes, tails, from, limit);
                                return pass.count()
                                        .thenCompose(counted -> pass.list(from.shard()))
                                        .thenCompose(listed -> new LogAccess(access)
                                                .closedTo(
                                                        caller,
                                                        pass.found.stream()
                                                                .map(Rejection::index)
                                                                .toList()))
                                        .thenApply(pass::render);
                            });
                });
    }

    private static List<String> namesOf(ClusterState state, String expression) {
        List<String> parts = Names.parts(expression);
        return parts.contains("*")
                ? List.of("*")
                : Stream.concat(parts.stream(), Names.indexes(state, expression).stream())
                        .distinct()
                        .toList();
    }

    private final class Pass {
        private final ClusterState state;
        private final List<String> indexes;
        private final Map<Integer, Long> tails;
        private final Cursor from;
        private final int limit;
        private final long[] counts;
        /** One more than the page, if there are, which is where the next starts. */
        private final List<Rejection> found = new ArrayList<>();

        Pass(ClusterState state, List<String> indexes, Map<Integer, Long> tails, Cursor from, int limit) {
            this.state = state;
            this.indexes = indexes;
            this.tails = tails;
            this.from = from;
            this.limit = limit;
            this.counts = new long[state.shards().size()];
        }

        CompletableFuture<?> count() {
            return Futures.all(
                    state.layout().partitions().stream().map(this::count).toList());
        }

        private CompletableFuture<Partition> count(Partition partition) {
            long[] floors = partition.shards().stream()
                    .mapToLong(shard -> Access.tailIn(tails, shard))
                    .toArray();
            RejectionMessages.Count request =
                    new RejectionMessages.Count(kind, new IndexerMessages.Target(partition.id(), floors), indexes);
            return replicas.any(partition.replicas(), again -> request).thenApply(answer -> {
                for (int slot = 0; slot < floors.length; slot++) {
                    counts[partition.shards().get(slot)] = answer.byShard()[slot];
                }
                return partition;
            });
        }

        CompletableFuture<Done> list(int firstShard) {
            int shard = firstShard;
            while (shard < counts.length && counts[shard] == 0) {
                shard++;
            }
            if (shard >= counts.length || found.size() > limit) {
                return Done.now();
            }
            RejectionMessages.ListFrom request = new RejectionMessages.ListFrom(
                    kind,
                    shard,
                    Access.tailIn(tails, shard),
                    shard == from.shard() ? from.position() : 0,
                    indexes,
                    limit + 1 - found.size());
            return replicas.any(state.layout().replicasOf(shard), again -> request)
                    .thenCompose(listed -> {
                        found.addAll(listed.rejections());
                        return list(request.shard() + 1);
                    });
        }

        /** @param closed the indexes whose reasons are left out, since one may quote a hidden value */
        JsonReply render(Set<String> closed) {
            ObjectNode json = Json.object().put("total", Arrays.stream(counts).sum());
            ArrayNode page = json.putArray(kind.name().toLowerCase(Locale.ROOT));
            found.stream()
                    .limit(limit)
                    .forEach(rejection -> page.addObject()
                            .put("shard", rejection.shard())
                            .put("position", rejection.position())
                            .put("index", rejection.index())
                            .put("id", rejection.id())
                            .put("reason", closed.contains(rejection.index()) ? WITHHELD : rejection.reason()));
            if (found.size() > limit) {
                json.put("next", found.getLast().shard() + ":" + found.getLast().position());
            }
            return JsonReply.of(200, json);
        }
    }
}
