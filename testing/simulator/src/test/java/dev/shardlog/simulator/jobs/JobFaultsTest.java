package dev.shardlog.simulator.jobs;

import static dev.shardlog.simulator.jobs.JobScene.restoring;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Bases;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Append;
import dev.shardlog.query.messages.ReplayMessages;
import dev.shardlog.simulator.Http;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Restores and reindexes run under a feed, while the nodes that run them restart and pause. */
@Tag("slow")
class JobFaultsTest {
    private static final String KEYWORDS = "{'mappings':{'properties':{'title':{'type':'keyword'}}}}";

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("job.seeds", 6));
    }

    private static JobScene aliased(long seed) {
        JobScene scene = new JobScene(seed, seed % 2 == 0 ? Duration.ofHours(1) : Duration.ofSeconds(1));
        scene.ask("PUT /v1", "{'aliases':{'shop':{}}}");
        scene.ask("PUT /v2", KEYWORDS);
        scene.feedFor("shop", 20);
        return scene;
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRestoreResumes(long seed) {
        JobScene scene = new JobScene(seed, Duration.ofHours(1));
        Map<String, Long> ledger = scene.feedFor("shop", 20);
        String at = scene.now();
        scene.startFeed("shop");
        scene.awaitRequests(5);
        scene.startAndDisturb("copy", restoring("shop", at));
        JsonNode job = scene.awaitDone("copy");

        assertThat(scene.found("copy")).isEqualTo(ledger);
        assertThat(job.get("documents").intValue()).isEqualTo(ledger.size());
        assertThat(Bases.isAnyHeld(scene.cluster.state())).isFalse();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aReindexLosesAndDoublesNothing(long seed) {
        JobScene scene = aliased(seed);
        scene.startFeed("shop");
        scene.startAndDisturb("v2", "{'reindex':'shop'}");
        scene.awaitDone("v2");
        scene.awaitRequests(10);
        scene.world.runFor(Duration.ofSeconds(16));
        Map<String, Long> ledger = scene.stopFeed();
        scene.ask("POST /shop/_refresh", "");

        assertThat(scene.ask("GET /_alias/shop", "").propertyNames()).containsExactly("v2");
        assertThat(scene.found("shop")).isEqualTo(ledger);
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST /_log/producers", "PUT /_log/producers/stock"})
    void theRestOfARequestThatTheSwapHasCutReachesTheNewIndex(String producing) {
        JobScene scene = aliased(2);
        Map<String, Long> ledger = new TreeMap<>(scene.stock);
        ledger.replaceAll((id, stock) -> stock + 1);
        String request = "{'producer':'%s','sequence':1,'writes':[%s]}"
                .formatted(
                        scene.ask(producing, "").get("producer").asString(),
                        ledger.keySet().stream()
                                .map(id -> "{'op':'add','id':'" + id + "','doc':{'stock':1}}")
                                .collect(joining(",")));
        Wires.Rule lost = scene.world
                .wires()
                .drop(message -> message.request() instanceof Append
                        && message.from().equals("indexer-1")
                        && !message.to().equals("writer-1"));
        CompletableFuture<Http.Answer> cut = new CompletableFuture<>();
        scene.http.sendTo("indexer-1", "POST /shop/_append", request.replace('\'', '"'), null, cut::complete);
        assertThat(scene.world.await(cut).status()).isEqualTo(503);
        lost.lift();
        scene.ask("POST /shop/_refresh", "");
        assertThat(scene.found("shop")).isNotEqualTo(scene.stock).isNotEqualTo(ledger);

        scene.ask("PUT /_log/jobs/v2", "{'reindex':'shop'}");
        scene.awaitDone("v2");
        assertThat(scene.ask("POST /shop/_append", request)).isEqualTo(scene.ask("POST /shop/_append", request));
        scene.ask("POST /shop/_refresh", "");
        assertThat(scene.found("shop")).isEqualTo(ledger);
    }

    @ParameterizedTest
    @CsvSource({"shop,409", "*,409", "view,409", "v*,409", "v1,200"})
    void aDeletionByQueryThatTheSwapLeavesBehindSaysSo(String name, int status) {
        JobScene scene = aliased(2);
        scene.ask("PUT /v1/_alias/view", "{'is_write_index':false}");
        scene.ask("POST /shop/_refresh", "");
        Wires.Rule slow = scene.world
                .wires()
                .hold(message ->
                        message.request() instanceof Append && message.from().equals("indexer-1"));
        CompletableFuture<Http.Answer> deletion = new CompletableFuture<>();
        scene.http.sendTo("indexer-1", "POST /" + name + "/_delete_by_query?q=*:*", "", null, deletion::complete);
        scene.world.runUntil(Duration.ofSeconds(1), "its first writes", () -> slow.hits() > 0);
        scene.http.sendTo("indexer-2", "PUT /_log/jobs/v2", "{\"reindex\":\"shop\"}", null, answer -> {});
        scene.world.runUntil(
                Duration.ofSeconds(5),
                "the swap",
                () -> Names.onlyIndex(scene.cluster.state(), "shop").equals("v2"));
        slow.lift();

        assertThat(scene.world.await(deletion).status()).isEqualTo(status);
        assertThat(scene.found("shop")).isEqualTo(scene.stock);
        scene.ask("POST /shop/_delete_by_query?q=*:*&refresh=true", "");
        assertThat(scene.found("shop")).isEmpty();
    }

    @Test
    void anAliasThatTakesNoWritesIsNotSwapped() {
        JobScene scene = aliased(2);
        String closing = "{'actions':[{'add':{'index':'v1','alias':'shop','is_write_index':false}}]}";
        Wires.Rule slow = scene.world.wires().hold(message -> message.request() instanceof Append);
        scene.ask("PUT /_log/jobs/v2", "{'reindex':'shop'}");
        scene.ask("POST /_aliases", closing);
        slow.lift();
        assertThat(scene.awaitEnd("v2").get("state").asString()).isEqualTo("failed");

        scene.ask("PUT /v3", KEYWORDS);
        Http.Answer refusal = scene.tryTo("PUT /_log/jobs/v3", "{'reindex':'shop'}");
        assertThat(refusal.status()).isEqualTo(400);
        assertThat(refusal.json().toString()).contains("takes its writes");
        assertThat(scene.ask("GET /_alias/shop", "").propertyNames()).containsExactly("v1");
    }

    @Test
    void aFormerRunnersLateWritesChangeNothing() {
        JobScene scene = new JobScene(1, Duration.ofHours(1));
        Map<String, Long> ledger = scene.feedFor("shop", 20);
        String at = scene.now();
        Wires.Rule late = scene.world
                .wires()
                .hold(message -> message.from().equals("indexer-1") && message.request() instanceof Append);
        scene.http.sendTo(
                "indexer-1", "PUT /_log/jobs/copy", restoring("shop", at).replace('\'', '"'), null, answer -> {});
        scene.world.runFor(Duration.ofSeconds(2));
        assertThat(scene.job("copy").get("state").asString()).isEqualTo("copying");
        SimNode former = scene.cluster.node("indexer-1");
        former.pause();
        scene.awaitDone("copy");
        assertThat(scene.found("copy")).isEqualTo(ledger);

        scene.ask("POST /copy/_delete_by_query?q=*:*", "");
        late.lift();
        former.resume();
        scene.world.runFor(Duration.ofSeconds(30));
        scene.ask("POST /copy/_refresh", "");
        assertThat(scene.found("copy")).isEmpty();
    }

    @Test
    void aDocumentThatTheNewMappingRejectsKeepsTheAliasWhereItIs() {
        JobScene scene = aliased(2);
        scene.ask("PUT /v3", "{'mappings':{'properties':{'title':{'type':'long'}}}}");
        scene.ask("PUT /_log/jobs/v3", "{'reindex':'shop'}");

        assertThat(scene.awaitEnd("v3").toString()).contains("failed", "[v3] rejects the document [p");
        assertThat(scene.ask("GET /_alias/shop", "").propertyNames()).containsExactly("v1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'dynamic_templates':[{'all':{'match':'note','mapping':{'type':'text','analyzer':'keyword'}}}]",
                "'properties':{'note':{'type':'text','analyzer':'keyword'}}",
                "'properties':{'note':{'type':'text','analyzer':'keyword','index':false,'copy_to':'all'},'all':{'type':'text','analyzer':'keyword'}}"
            })
    void soDoesOneThatTheNewMappingBringsToAnAnalyser(String mappings) {
        JobScene scene = aliased(2);
        scene.ask(
                "PUT /v1/_mapping",
                "{'properties':{'note':{'type':'text','analyzer':'keyword','index':false},'all':{'type':'text','analyzer':'keyword'}}}");
        scene.ask("PUT /shop/_doc/long", "{'note':'" + "oak ".repeat(10_000) + "'}");
        scene.ask("PUT /v3", "{'mappings':{" + mappings + "}}");
        scene.ask("PUT /_log/jobs/v3", "{'reindex':'shop'}");

        assertThat(scene.awaitEnd("v3").toString()).contains("failed", "[v3] rejects the document [long]");
    }

    @Test
    void soDoesOneThatTheNewAnalyserCannotIndexWhole() {
        JobScene scene = aliased(2);
        scene.ask("PUT /shop/_doc/long", "{'title':'" + "oak ".repeat(10_000) + "'}");
        scene.ask("PUT /v3", "{'mappings':{'properties':{'title':{'type':'text','analyzer':'keyword'}}}}");
        scene.ask("PUT /_log/jobs/v3", "{'reindex':'shop'}");

        assertThat(scene.awaitEnd("v3").toString()).contains("failed", "[v3] rejects the document [long]");
    }

    @Test
    void deletingTheTargetCancelsTheJob() {
        JobScene scene = aliased(2);
        Wires.Rule slow = scene.world.wires().hold(message -> message.request() instanceof ReplayMessages.Read);
        scene.ask("PUT /_log/jobs/v2", "{'reindex':'shop'}");
        scene.world.runFor(Duration.ofSeconds(1));
        scene.ask("DELETE /v2", "");
        slow.lift();

        assertThat(scene.awaitEnd("v2").toString()).contains("failed", "[v2] has been deleted");
        assertThat(Names.isIndex(scene.cluster.state(), "v2")).isFalse();
        assertThat(Bases.isAnyHeld(scene.cluster.state())).isFalse();
    }

    @Test
    void aReindexNeedsAnAliasAndAnEmptyIndex() {
        JobScene scene = aliased(2);
        scene.ask("PUT /used/_doc/1", "{}");
        Map.of(
                        "used shop",
                        "has documents",
                        "absent shop",
                        "create it first",
                        "v1 shop",
                        "already",
                        "v2 v1",
                        "not an alias")
                .forEach((names, reason) -> assertThat(scene.tryTo(
                                        "PUT /_log/jobs/" + names.split(" ", 2)[0],
                                        "{'reindex':'" + names.split(" ", 2)[1] + "'}")
                                .toString())
                        .contains("status=400", reason));
        assertThat(scene.ask("GET /_log/jobs", "").get("jobs")).isEmpty();
    }
}
