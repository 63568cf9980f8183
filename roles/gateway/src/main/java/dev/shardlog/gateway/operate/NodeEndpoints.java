package dev.shardlog.gateway.operate;

import static dev.shardlog.gateway.http.Permission.ANY_TOKEN;
import static dev.shardlog.gateway.http.Permission.MONITOR;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.values.Json;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Whether a node can stop, and {@code _nodes} and {@code _nodes/stats} for those that are up and serve HTTP. A figure that no heartbeat has is left out. */
public final class NodeEndpoints {
    private final String self;
    private final Surveyor surveyor;

    public NodeEndpoints(String self, Surveyor surveyor) {
        this.self = self;
        this.surveyor = surveyor;
    }

    public void addTo(RouteTable routes) {
        routes.add(MONITOR, "GET /_cluster/nodes/{node}/_can_stop", this::canStop);
        for (String nodes : List.of("/_nodes", "/_nodes/_all", "/_nodes/_local")) {
            Predicate<Member> chosen =
                    member -> !nodes.endsWith("_local") || member.name().equals(self);
            for (String part : List.of("", "/http")) {
                routes.add(
                        ANY_TOKEN,
                        "GET " + nodes + part,
                        call -> completedFuture(list(chosen, NodeEndpoints::putAddress)),
                        "timeout",
                        "flat_settings");
            }
            routes.add(
                    MONITOR,
                    "GET " + nodes + "/stats",
                    call -> surveyor.conditions().thenApply(found -> {
                        Map<String, Condition> conditions = found.orElseThrow(() ->
                                Failure.retryable("the metadata store, which has the nodes' figures, did not answer"));
                        return list(
                                chosen,
                                (member, json) ->
                                        putFigures(conditions.getOrDefault(member.name(), Condition.STARTING), json));
                    }),
                    "timeout");
        }
    }

    private CompletableFuture<Reply> canStop(ApiCall call) {
        String node = call.variable("node");
        return surveyor.survey().thenCompose(survey -> {
            var links = surveyor.tryLinksAmong(StopCheck.peersOf(node, survey.state()));
            return surveyor.askNodes(survey.state())
                    .thenCompose(answered -> links.thenCompose(missed -> call.offload()
                            .run(() -> Replies.ok(StopCheck.of(survey, answered, missed, surveyor.timings(), node)))));
        });
    }

    private Reply list(Predicate<Member> chosen, BiConsumer<Member, ObjectNode> describe) {
        List<Member> members = surveyor.latest().members().values().stream()
                .filter(member -> member.up() && !member.http().isEmpty())
                .filter(chosen)
                .toList();
        if (members.isEmpty()) {
            throw Failure.retryable("this node has not joined the cluster yet");
        }
        ObjectNode json = Json.object().put("cluster_name", ClusterEndpoints.CLUSTER_NAME);
        json.putObject("_nodes")
                .put("total", members.size())
                .put("successful", members.size())
                .put("failed", 0);
        for (Member member : members) {
            ObjectNode node = json.withObjectProperty("nodes")
                    .putObject(member.name())
                    .put("name", member.name())
                    .put("host", member.address().host())
                    .put("transport_address", member.address().toString());
            ArrayNode roles = node.putArray("roles");
            if (member.role() == Role.INDEXER) {
                roles.add("data");
            }
            node.putObject("attributes").put("role", member.role().label()).put("zone", member.zone());
            describe.accept(member, node);
        }
        return Replies.json(200, Json.write(json));
    }

    private static void putAddress(Member member, ObjectNode json) {
        json.put("version", ClusterEndpoints.DIALECT.number())
                .put("build_type", ClusterEndpoints.DIALECT.buildType())
                .put("build_hash", ClusterEndpoints.DIALECT.buildHash())
                .putObject("http")
                .put("publish_address", member.http().replaceAll("^https?://|/$", ""));
    }

    private void putFigures(Condition condition, ObjectNode json) {
        json.put("timestamp", surveyor.nowMicros() / 1000);
        Long cpuMicros = condition.figures().get(Condition.CPU_MICROS);
        if (cpuMicros != null) {
            json.putObject("process").putObject("cpu").put("total_in_millis", cpuMicros / 1000);
        }
        if (!condition.copies().isEmpty()) {
            ObjectNode indices = json.putObject("indices");
            indices.putObject("docs")
                    .put(
                            "count",
                            condition.copies().stream()
                                    .mapToLong(Condition.Copy::documents)
                                    .sum());
            indices.putObject("store")
                    .put(
                            "size_in_bytes",
                            condition.copies().stream()
                                    .mapToLong(Condition.Copy::bytes)
                                    .sum());
        }
    }
}
