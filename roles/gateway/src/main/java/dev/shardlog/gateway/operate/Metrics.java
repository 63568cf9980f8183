package dev.shardlog.gateway.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ConsumerList.ConsumerView;
import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.LayoutView;
import dev.shardlog.client.api.MirrorView;
import dev.shardlog.client.api.Status;
import dev.shardlog.client.api.Status.NodeView;
import dev.shardlog.client.api.Switching;
import dev.shardlog.cluster.Plan;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Loop;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;

/** {@code /metrics}: this node's requests, and the whole cluster as a survey finds it at the time of the scrape. */
public final class Metrics {
    private static final String TEXT_FORMAT = "text/plain; version=0.0.4; charset=utf-8";
    private static final List<Duration> BUCKETS = LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2000, 5000)
            .mapToObj(Duration::ofMillis)
            .toList();

    private record Outcome(String route, int status) {}

    private final Loop loop;
    private final Surveyor surveyor;
    private final PrometheusMeterRegistry requests = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Map<Outcome, Timer> timers = new HashMap<>();
    public final UsageMetrics usage = new UsageMetrics(requests);

    public Metrics(Loop loop, Surveyor surveyor) {
        this.loop = loop;
        this.surveyor = surveyor;
    }

    /** Starts to time a request. The result takes its status, on the loop. */
    public IntConsumer start(String route) {
        long startedNs = loop.nowNs();
        return status -> timers.computeIfAbsent(new Outcome(route, status), this::timer)
                .record(Duration.ofNanos(loop.nowNs() - startedNs));
    }

    private Timer timer(Outcome outcome) {
        return Timer.builder("shardlog.http.request")
                .description("Time from a whole request to its answer, on this node")
                .tags("route", outcome.route(), "status", String.valueOf(outcome.status()))
                .serviceLevelObjectives(BUCKETS.toArray(Duration[]::new))
                .register(requests);
    }

    public CompletableFuture<Reply> scrape(ApiCall call) {
        usage.begin();
        return surveyor.survey()
                .thenCompose(survey -> call.offload().run(() -> {
                    String text = cluster(Diagnosis.of(survey)) + requests.scrape();
                    return Reply.of(200, TEXT_FORMAT, text.getBytes(UTF_8));
                }));
    }

    /** Each scrape has a new registry, so a consumer or a figure that is gone leaves no series behind. */
    private static String cluster(Status status) {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Gauges gauges = new Gauges(registry);
        for (Health.Color color : Health.Color.values()) {
            gauges.set(
                    "health",
                    "1 for the present status",
                    status.health().status() == color ? 1 : 0,
                    "status",
                    color.label());
        }
        gauges.set("metadata.reachable", "1 if the metadata store answered", status.confirmed() ? 1 : 0);
        gauges.set("switch.orders", "Switch orders so far", status.orderVersion());
        status.backends()
                .forEach((backend, count) -> gauges.set("shards", "Shards on a backend", count, "backend", backend));
        gauges.set(
                "shards.moving",
                "Shards not yet on their desired backend",
                status.moving().size());
        gauges.set(
                "shards.unwritable",
                "Shards that take no writes",
                status.unwritable().size());
        gauges.set(
                "shards.unsearchable",
                "Shards that answer no queries",
                status.unsearchable().size());
        gauges.set("rejected.writes", "Acknowledged writes in the log that were not applied", status.rejectedWrites());
        gauges.partial("rejected.writes", status.layout().isPartial());
        MirrorView mirror = status.mirror();
        if (mirror != null) {
            gauges.set(
                    "mirror.lag.millis",
                    "Every older write is in the mirror; infinite until that is whole",
                    Objects.<Number>requireNonNullElse(mirror.lagMillis(), Double.POSITIVE_INFINITY));
        }
        switching(status.switching(), gauges);
        layout(status.layout(), gauges);
        for (ConsumerView consumer : status.consumers()) {
            String[] tags = {"consumer", consumer.name()};
            gauges.set("consumer.lag", "Writes that a consumer has not passed", consumer.lag(), tags);
            gauges.set("consumer.held.bytes", "Size of the ended segments that it needs", consumer.heldBytes(), tags);
            gauges.set(
                    "consumer.overdue.bytes", "The part of those past their retention", consumer.overdueBytes(), tags);
            gauges.partial("consumer.lag", consumer.lagPartial(), tags);
            gauges.partial("consumer.bytes", consumer.bytesPartial(), tags);
        }
        for (NodeView node : status.nodes()) {
            String[] tags = {"node", node.name(), "role", node.role()};
            boolean up = node.liveness().equals("up");
            gauges.set("node.up", "1 if it sends heartbeats", up ? 1 : 0, tags);
            gauges.set(
                    "node.ready",
                    "1 if it is up and caught up",
                    up && node.waitingFor().isEmpty() ? 1 : 0,
                    tags);
            gauges.set("node.assigned.shards", "Shards that it owns or holds a replica of", node.shards(), tags);
            node.figures().forEach((name, value) -> {
                String[] parts = name.split(":", 2);
                String[] labels = parts.length == 1
                        ? tags
                        : new String[] {
                            "node",
                            node.name(),
                            "role",
                            node.role(),
                            parts[0].equals(SearchMeter.INDEXER_P99) ? "indexer" : "backend",
                            parts[1]
                        };
                gauges.set("node." + parts[0], "From its last heartbeat", value, labels);
            });
        }
        try {
            return registry.scrape();
        } finally {
            registry.close();
        }
    }

    private static void layout(LayoutView layout, Gauges gauges) {
        gauges.set(
                "partitions",
                "Partitions that are searched",
                layout.partitions().size());
        gauges.set(
                "partitions.building",
                "Partitions that will replace them",
                layout.next().size());
        gauges.set("replicas.pending", "Copies that are catching up or leaving", layout.pending());
        for (LayoutView.PartitionView partition : layout.partitions()) {
            String[] tags = {"partition", String.valueOf(partition.id())};
            if (!partition.unreported()) {
                gauges.set("partition.documents", "Documents in a partition", partition.documents(), tags);
                gauges.set("partition.bytes", "Size of one copy", partition.bytes(), tags);
            }
            gauges.set("partition.replicas.ready", "Copies that are up and caught up", partition.ready(), tags);
        }
    }

    private static void switching(Switching switching, Gauges gauges) {
        gauges.set(
                "shards.held",
                "Shards that wait for a later wave",
                switching.held().size());
        gauges.set(
                "shards.fallen.back",
                "Shards away from a backend that does not answer",
                switching.fallenBack().size());
        for (Plan.Phase phase : Plan.Phase.values()) {
            gauges.set(
                    "switches",
                    "Unfinished switches and the latest one",
                    switching.plans().stream()
                            .filter(plan -> plan.state().equals(phase.label()))
                            .count(),
                    "state",
                    phase.label());
        }
        for (Switching.BackendView backend : switching.backends()) {
            String[] tags = {"backend", backend.name()};
            gauges.set("backend.writes", "Writes acknowledged in the last second", backend.writes(), tags);
            gauges.set("backend.refused", "Writes refused in the last second", backend.refused(), tags);
            gauges.set(
                    "backend.p99.seconds",
                    "The worst writer's p99 wait in the last second",
                    (double) backend.p99Micros() / 1e6,
                    tags);
            if (backend.freeBytes() != null) {
                gauges.set("backend.free.bytes", "About how much more log it can hold", backend.freeBytes(), tags);
            }
        }
    }

    private record Gauges(MeterRegistry registry) {
        void partial(String figure, boolean partial, String... tags) {
            set(figure + ".partial", "1 while the figure is only a lower bound", partial ? 1 : 0, tags);
        }

        void set(String name, String help, Number value, String... tags) {
            Gauge.builder("shardlog." + name, () -> value)
                    .description(help)
                    .tags(tags)
                    .register(registry);
        }
    }
}
