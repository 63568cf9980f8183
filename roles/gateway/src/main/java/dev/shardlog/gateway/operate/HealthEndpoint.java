package dev.shardlog.gateway.operate;

import static dev.shardlog.gateway.http.Permission.MONITOR;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.LayoutView;
import dev.shardlog.client.api.Status;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.gateway.calls.Survey;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** {@code GET /_cluster/health}: the {@link Health}, with OpenSearch's fields beside it. All indexes share the shards, and so their health. */
public final class HealthEndpoint {
    private static final Duration USUAL_WAIT = Duration.ofSeconds(30);
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);
    private static final Duration PAUSE = Duration.ofMillis(250);

    private final Loop loop;
    private final Surveyor surveyor;

    public HealthEndpoint(Loop loop, Surveyor surveyor) {
        this.loop = loop;
        this.surveyor = surveyor;
    }

    public void addTo(RouteTable routes) {
        for (String index : List.of("", "/{index}")) {
            routes.add(
                    MONITOR,
                    "GET /_cluster/health" + index,
                    call -> answer(call, loop.nowNs()),
                    "wait_for_status",
                    "wait_for_no_relocating_shards",
                    "wait_for_no_initializing_shards",
                    "timeout",
                    "local",
                    "master_timeout",
                    "cluster_manager_timeout",
                    "level=cluster");
        }
    }

    private CompletableFuture<Reply> answer(ApiCall call, long startNs) {
        Duration patience = call.query().containsKey("timeout") ? call.duration("timeout", LONGEST_WAIT) : USUAL_WAIT;
        return surveyor.survey()
                .thenCompose(survey -> call.offload().run(() -> describe(call, survey)))
                .thenCompose(json -> {
                    boolean waiting = json.get("timed_out").booleanValue();
                    return waiting
                                    && !loop.hasElapsed(startNs, patience)
                                    && !call.arrival().hungUp().getAsBoolean()
                            ? loop.sleep(PAUSE).thenCompose(slept -> answer(call, startNs))
                            : completedFuture(Replies.json(waiting ? 408 : 200, Json.write(json)));
                });
    }

    private static ObjectNode describe(ApiCall call, Survey survey) {
        Status status = Diagnosis.of(survey);
        String index = call.optional("index");
        Health health = index == null
                        || Names.indexes(survey.state(), index).stream()
                                .allMatch(name -> Names.isIndex(survey.state(), name))
                ? status.health()
                : new Health(Health.Color.RED, List.of(Names.noSuchIndex(index).getMessage()));
        Set<String> up = status.nodes().stream()
                .filter(node -> node.liveness().equals("up"))
                .map(Status.NodeView::name)
                .collect(Collectors.toSet());
        Set<String> ready = status.nodes().stream()
                .filter(node -> node.waitingFor().isEmpty())
                .map(Status.NodeView::name)
                .collect(Collectors.toSet());
        int all = copies(status, copy -> !copy.state().equals(LayoutView.JOINING));
        int active = copies(
                status,
                copy -> !copy.state().equals(LayoutView.JOINING)
                        && (copy.caughtUp() || ready.contains(copy.indexer()))
                        && up.contains(copy.indexer()));
        int unassigned =
                copies(status, copy -> !copy.state().equals(LayoutView.JOINING) && !up.contains(copy.indexer()));
        int relocating = copies(status, copy -> copy.state().equals(LayoutView.JOINING));
        int initializing = all - active - unassigned;
        Health.Color wanted = Json.choice(
                ApiJson.MAPPER.valueToTree(call.query()),
                "wait_for_status",
                index == null ? Health.Color.RED : status.health().status());
        boolean waiting = health.status().compareTo(wanted) > 0
                || (call.flag("wait_for_no_relocating_shards", false) && relocating > 0)
                || (call.flag("wait_for_no_initializing_shards", false) && initializing > 0);
        return ApiJson.MAPPER
                .<ObjectNode>valueToTree(health)
                .put("cluster_name", ClusterEndpoints.CLUSTER_NAME)
                .put("recoverable_age_millis", Diagnosis.recoverableAgeMillis(status))
                .put(
                        "mirror_lag_millis",
                        status.mirror() == null ? null : status.mirror().lagMillis())
                .put("timed_out", waiting)
                .put("number_of_nodes", up.size())
                .put(
                        "number_of_data_nodes",
                        survey.state().members(Role.INDEXER).stream()
                                .filter(member -> up.contains(member.name()))
                                .count())
                .put("discovered_master", status.confirmed())
                .put("discovered_cluster_manager", status.confirmed())
                .put(
                        "active_primary_shards",
                        status.shards()
                                - Stream.concat(status.unwritable().stream(), status.unsearchable().stream())
                                        .distinct()
                                        .count())
                .put("active_shards", active)
                .put("relocating_shards", relocating)
                .put("initializing_shards", initializing)
                .put("unassigned_shards", unassigned)
                .put("active_shards_percent_as_number", all == 0 ? 100 : 100.0 * active / all)
                // There are no such queues here, and typed clients require the fields.
                .put("delayed_unassigned_shards", 0)
                .put("number_of_pending_tasks", 0)
                .put("number_of_in_flight_fetch", 0)
                .put("task_max_waiting_in_queue_millis", 0);
    }

    /** Counts the indexers' copies of shards. */
    private static int copies(Status status, Predicate<LayoutView.ReplicaView> test) {
        return status.layout().partitions().stream()
                .mapToInt(partition -> partition.shards().size()
                        * (int) partition.replicas().stream().filter(test).count())
                .sum();
    }
}
