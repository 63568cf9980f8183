package dev.shardlog.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.cluster.Role;
import dev.shardlog.gateway.Gateway;
import dev.shardlog.host.HttpServer;
import dev.shardlog.testkit.SimNode;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A process that calls the HTTP API, each time on any node. As over TCP, a request arrives at most once, and a paused
 * node reads it later, whether or not its caller still waits.  Its connection stays open, which is the harder case.
 */
public final class Http {
    /** The status when no answer came. */
    public static final int TIMED_OUT = 0;

    /** That of the official Python client, which is the shortest. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Duration PAUSE = Duration.ofMillis(100);

    public record Answer(String request, int status, JsonNode json) {
        public boolean isOk() {
            return status == 200 || status == 201;
        }

        /** Whether it may go better next time. */
        public boolean isTransient() {
            return status == TIMED_OUT || invitesResend(status);
        }

        public void require(boolean holds, String promise) {
            if (!holds) {
                throw new AssertionError("broken: " + promise + "; " + this);
            }
        }
    }

    public final SimNode node;
    private final SimCluster cluster;
    private int open;
    private String lastFailure = "";

    public Http(SimCluster cluster, String name) {
        this.cluster = cluster;
        this.node = cluster.world().start(name);
    }

    /** Whether the official clients, or their bulk helpers, send a request again after this status. */
    static boolean invitesResend(int status) {
        return status == 429 || status == 502 || status == 503 || status == 504;
    }

    public boolean isIdle() {
        return open == 0;
    }

    @Override
    public String toString() {
        return "the answers to " + open + " requests, last failure: " + lastFailure;
    }

    /** @param route such as {@code GET /orders/_doc/7} */
    public void send(String route, String body, Consumer<Answer> then) {
        send(route, body, Map.of(), then);
    }

    /** A node that is down gives a 502, as through a load balancer. An answer that admits to a bug fails the run. */
    public void send(String route, String body, Map<String, String> headers, Consumer<Answer> then) {
        List<String> servers = cluster.names(Role.WRITER, Role.INDEXER);
        deliver(servers.get(node.random().nextInt(servers.size())), route, body, headers, then);
    }

    public void sendTo(String name, String route, String body, @Nullable String idempotencyKey, Consumer<Answer> then) {
        deliver(name, route, body, keyed(idempotencyKey), then);
    }

    public static Map<String, String> keyed(@Nullable String idempotencyKey) {
        return idempotencyKey == null ? Map.of() : Map.of("Idempotency-Key", idempotencyKey);
    }

    /** To one node, with headers of its own. */
    public void deliver(String name, String route, String body, Map<String, String> own, Consumer<Answer> then) {
        deliver(cluster.node(name), cluster.gateway(name), route, body, own, then);
    }

    /** To one process, which need not be its node's latest. */
    public void deliver(
            SimNode server,
            Gateway gateway,
            String route,
            String body,
            Map<String, String> own,
            Consumer<Answer> then) {
        String name = server.name();
        HttpHeaders headers = new DefaultHttpHeaders().set("Authorization", "Bearer " + SimRoles.TOKEN);
        own.forEach(headers::set);
        String[] words = route.split(" ", 2);

        String request = "%s %.300s to %s at %d ms"
                .formatted(
                        route,
                        body.strip().replace('\n', ' '),
                        name,
                        cluster.world().nowNs() / 1_000_000);
        CompletableFuture<HttpServer.Reply> reply = new CompletableFuture<>();
        HttpServer.Call call = new HttpServer.Call(words[0], words[1], headers, body.getBytes(UTF_8));
        server.execute(() -> server.when(gateway.answer(call), reply::complete, server::fail));
        HttpServer.Reply silence =
                new HttpServer.Reply(server.alive() ? TIMED_OUT : 502, Map.of(), "{}".getBytes(UTF_8));
        node.schedule(server.alive() ? TIMEOUT : Duration.ofMillis(1), () -> reply.complete(silence));
        open++;
        node.detach(reply.thenAccept(got -> node.execute(() -> {
            Answer answer = new Answer(request, got.status(), jsonOf(got));
            answer.require(
                    answer.status() != 500
                            || answer.json().at("/error/type").asString().equals("outcome_unknown_exception"),
                    "no request meets a bug");
            open--;
            lastFailure = answer.isTransient() ? answer.toString() : lastFailure;
            then.accept(answer);
        })));
    }

    /** JSON Lines become an array, and text a string. */
    private static JsonNode jsonOf(HttpServer.Reply reply) {
        if (reply.headers().getOrDefault("Content-Type", "").startsWith("text/")) {
            return ApiJson.MAPPER.stringNode(new String(reply.body(), UTF_8));
        }
        return "application/x-ndjson".equals(reply.headers().get("Content-Type"))
                ? ApiJson.MAPPER.readTree(
                        new String(reply.body(), UTF_8).lines().collect(Collectors.joining(",", "[", "]")))
                : ApiJson.MAPPER.readTree(reply.body());
    }

    /** Sends a request that is safe to repeat, until it gets a final answer. */
    public void persist(String route, String body, Consumer<Answer> then) {
        send(route, body, answer -> {
            if (answer.isTransient()) {
                later(() -> persist(route, body, then));
            } else {
                then.accept(answer);
            }
        });
    }

    /** Runs a step after a short pause, during which this process is not idle. */
    public void later(Runnable step) {
        after(PAUSE, step);
    }

    public void after(Duration pause, Runnable step) {
        open++;
        node.schedule(pause, () -> {
            open--;
            step.run();
        });
    }

    /** Runs the world until the request has succeeded. */
    public JsonNode await(String route, String body) {
        CompletableFuture<Answer> result = new CompletableFuture<>();
        persist(route, body, result::complete);
        cluster.world().runUntil(Duration.ofMinutes(1), this, result::isDone);
        Answer answer = result.join();
        answer.require(answer.isOk(), "a sound request succeeds");
        return answer.json();
    }
}
