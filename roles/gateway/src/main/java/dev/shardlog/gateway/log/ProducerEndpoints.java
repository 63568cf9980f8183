package dev.shardlog.gateway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.client.ProducerProgress;
import dev.shardlog.client.api.ProducerList;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.ProducerName;
import dev.shardlog.cluster.Revocation;
import dev.shardlog.cluster.client.ProducerRegistry;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.OrderSubjects;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.gateway.http.Permission;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Takes over, lists, assigns and deletes named producers. */
public final class ProducerEndpoints {
    private static final Duration SHARDS_ANSWER_WITHIN = Duration.ofSeconds(2);

    private final Loop loop;
    private final Metadata metadata;
    private final ClusterCalls cluster;
    private final Operators operators;
    private final ProducerRegistry registry;

    public ProducerEndpoints(Loop loop, Metadata metadata, ClusterCalls cluster, Operators operators) {
        this.loop = loop;
        this.metadata = metadata;
        this.cluster = cluster;
        this.operators = operators;
        this.registry = new ProducerRegistry(loop, metadata);
    }

    public void addTo(RouteTable routes) {
        routes.add(Permission.MONITOR, "GET /_log/producers", this::list);
        routes.add(
                Permission.WRITE, "PUT /_log/producers/{name}", operators.order(OrderSubjects::producer, this::take));
        routes.add(
                Permission.WRITE,
                "DELETE /_log/producers/{name}",
                operators.order(OrderSubjects::producer, this::delete));
        routes.addWithBody(
                Permission.OPERATE,
                "PUT /_log/producers/{name}/_owner",
                operators.order(OrderSubjects::producer, this::assign));
    }

    private CompletableFuture<Reply> list(ApiCall call) {
        return metadata.sync().thenApply(state -> {
            List<String> names = new ArrayList<>();
            Map<String, String> owners = new TreeMap<>();
            state.values(ProducerName.PREFIX).forEach((key, stored) -> {
                names.add(key.substring(ProducerName.PREFIX.length()));
                String owner = ProducerName.of(stored).owner();
                if (owner != null) {
                    owners.put(names.getLast(), owner);
                }
            });
            return Replies.ok(new ProducerList(names, owners));
        });
    }

    private ProducerRegistry registryOf(ApiCall call) {
        return registry.through(command -> operators.commit(call, command), call.caller());
    }

    private CompletableFuture<Reply> assign(ApiCall call) {
        String token = JsonBody.parse(call.body(), "token").text("token");
        return metadata.sync()
                .thenCompose(state -> {
                    Revocation.requireToken(state, token);
                    return registryOf(call).assign(state, call.variable("name"), token);
                })
                .thenApply(assigned -> Replies.acknowledged());
    }

    private CompletableFuture<Reply> take(ApiCall call) {
        String name = call.variable("name");
        return registryOf(call)
                .take(name)
                .thenCompose(holder -> progress(name, holder)
                        .thenApply(progress -> Replies.ok(
                                new ProducerList.Taken(holder.toString(), progress.sequence(), progress.pending()))));
    }

    /** Only retiring the name is an order. What follows is conditional on that, so it can undo nothing. */
    private CompletableFuture<Reply> delete(ApiCall call) {
        String name = call.variable("name");
        return registryOf(call)
                .retire(name)
                .thenCompose(retired -> progress(name, retired)
                        .thenApply(progress -> new ProducerList.Deleted(true, progress.sequence(), progress.pending()))
                        .exceptionallyCompose(error -> Failure.of(error).kind() == Failure.Kind.GONE
                                ? completedFuture(new ProducerList.Deleted(true, null, null))
                                : failedFuture(error))
                        .thenCompose(deleted -> registry.free(name, retired).thenApply(freed -> Replies.ok(deleted))));
    }

    private CompletableFuture<ProducerProgress> progress(String name, ProducerEpoch holder) {
        return cluster.progress(holder, loop.nowNs() + SHARDS_ANSWER_WITHIN.toNanos())
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    throw failure.kind() == Failure.Kind.CONFLICT ? ProducerRegistry.contested(name) : failure;
                });
    }
}
