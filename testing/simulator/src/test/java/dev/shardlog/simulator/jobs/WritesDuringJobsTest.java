package dev.shardlog.simulator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Append;
import dev.shardlog.query.messages.ReplayMessages;
import dev.shardlog.simulator.Http;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A job undoes no acknowledged write to the index that it fills. See loss-2001. */
class WritesDuringJobsTest {
    private static final String RUNNER = "indexer-1";

    private final JobScene scene = new JobScene(2, Duration.ofHours(1));
    private final Wires.Rule stall;
    private final String before;

    WritesDuringJobsTest() {
        scene.ask("PUT /v1", "{'aliases':{'shop':{}}}");
        before = scene.now();
        scene.ask("PUT /shop/_doc/a", "{'stock':1}");
        scene.ask("PUT /shop/_doc/b", "{'stock':1}");
        scene.ask("PUT /other/_doc/a", "{}");
        stall = scene.world
                .wires()
                .drop(message -> message.from().equals(RUNNER)
                        && (message.request() instanceof Append || message.request() instanceof ReplayMessages.Read));
    }

    private CompletableFuture<Http.Answer> send(String node, String route, String body, Map<String, String> headers) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        scene.http.deliver(node, route, body.replace('\'', '"'), headers, answer::complete);
        return answer;
    }

    private Http.Answer ask(String node, String route, String body) {
        return scene.world.await(send(node, route, body, Map.of()));
    }

    private void start(String kind) {
        String reload = "{'reload':'shop','since':'" + before + "','loader':'a','loaded':%b}";
        String order = switch (kind) {
            case "restore" -> JobScene.restoring("v1", scene.now());
            case "reindex" -> {
                ask("writer-1", "PUT /v2", "");
                yield "{'reindex':'shop'}";
            }
            default -> {
                ask("writer-1", "PUT /_log/jobs/v2", reload.formatted(false));
                ask("writer-1", "PUT /v2/_doc/a", "{'stock':0}");
                yield reload.formatted(true);
            }
        };
        assertThat(ask(RUNNER, "PUT /_log/jobs/v2", order).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"restore", "reindex", "reload"})
    void theyAreRefusedRetryablyUntilItEnds(String kind) {
        String append = "{'producer':" + scene.ask("POST /_log/producers", "").get("producer")
                + ",'sequence':1,'writes':[{'op':'delete','id':'b'}]}";
        start(kind);

        JsonNode items = ask(
                        "writer-1",
                        "POST /_bulk",
                        "{'index':{'_index':'v2','_id':'a'}}\n{'stock':8}\n{'index':{'_index':'other','_id':'a'}}\n{}\n")
                .json();
        assertThat(items.at("/items/0/index").toString()).contains("503", "a job is filling [v2]");
        assertThat(items.at("/items/1/index/status").asInt()).isEqualTo(200);
        CompletableFuture<Http.Answer> keyed = send("writer-2", "PUT /v2/_doc/a", "{'stock':8}", Http.keyed("k"));
        assertThat(ask("writer-1", "POST /v2/_append", append).status()).isEqualTo(503);
        assertThat(scene.world.await(keyed).isTransient()).isTrue();

        stall.lift();
        scene.awaitDone("v2");
        assertThat(scene.found("v2")).isEqualTo(Map.of("a", 1L, "b", 1L));
        assertThat(ask("writer-1", "PUT /v2/_doc/a", "{'stock':8}").status()).isEqualTo(200);
        assertThat(ask("writer-1", "POST /v2/_append", append).status()).isEqualTo(200);
        scene.ask("POST /v2/_refresh", "");
        assertThat(scene.found("v2")).isEqualTo(Map.of("a", 8L));
    }

    /** See loss-2542. */
    @ParameterizedTest
    @ValueSource(strings = {"v2/_delete_by_query", "v2/_update_by_query", "other,v2/_delete_by_query"})
    void soIsOneByQueryThatFindsNothingYet(String path) {
        start("restore");
        String query = "{'query':{'match_all':{}}}";

        assertThat(ask("writer-1", "POST /" + path, query).toString()).contains("status=503", "a job is filling [v2]");

        stall.lift();
        scene.awaitDone("v2");
        assertThat(ask("writer-1", "POST /" + path, query).json().get("total").asInt())
                .isGreaterThanOrEqualTo(2);
    }

    /** See security-2541. */
    @ParameterizedTest
    @ValueSource(strings = {"reindex", "reload"})
    void itsSourceHidesNoFieldThatItWouldShow(String kind) {
        String hiding = "{'_source':{'excludes':['supplier']}}";
        start(kind);

        assertThat(ask("writer-1", "PUT /shop/_mapping", hiding).toString())
                .contains("status=409", "a job is copying [v1] to [v2]");

        assertThat(ask("writer-1", "PUT /v2/_mapping", hiding).status()).isEqualTo(200);
        assertThat(ask("writer-1", "PUT /shop/_mapping", hiding).status()).isEqualTo(200);
        ask("writer-1", "PUT /shop/_doc/c", "{'supplier':'zanzibar'}");
        stall.lift();
        scene.awaitDone("v2");
        assertThat(scene.ask("GET /shop/_search", "").toString())
                .contains("\"c\"")
                .doesNotContain("zanzibar");
    }

    @Test
    void oneThatOvertakesTheOrderOfAReindexRefusesIt() {
        stall.lift();
        scene.ask("PUT /v2", "");
        Wires.Rule slow = scene.world
                .wires()
                .hold(message -> message.from().equals(RUNNER)
                        && message.request().toString().matches("(?s).*(jobs/v2|reserved/|HoldNames).*"));
        CompletableFuture<Http.Answer> ordered = send(RUNNER, "PUT /_log/jobs/v2", "{'reindex':'shop'}", Map.of());
        scene.world.runFor(Duration.ofMillis(500));
        assertThat(ask("writer-1", "PUT /v2/_doc/a", "{'stock':8}").status()).isEqualTo(201);
        slow.lift();

        assertThat(scene.world.await(ordered).toString()).contains("status=400", "needs an empty index");
        assertThat(ask("writer-1", "PUT /v2/_doc/b", "{}").status()).isEqualTo(201);
    }
}
