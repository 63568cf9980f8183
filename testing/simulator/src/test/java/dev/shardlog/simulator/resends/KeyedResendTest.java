package dev.shardlog.simulator.resends;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.jobs.JobScene;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A resend under an idempotency key gets its first answer. */
class KeyedResendTest {
    private final JobScene scene = new JobScene(1, Duration.ofHours(1));

    @ParameterizedTest
    @ValueSource(strings = {"plain/_doc/%d", "shop/_doc/%d", "shop/_doc/%d?if_seq_no=0&if_primary_term=1"})
    void aClaimThatCannotBeReadFailsNoLoggedWrite(String path) {
        scene.ask("PUT /plain", "");
        scene.ask("PUT /v1", "{'aliases':{'shop':{}}}");
        IntStream.range(0, 8).forEach(number -> scene.ask("PUT /shop/_doc/" + number, "{}"));
        List<JsonNode> first = sendAll(path);
        assertThat(first).anyMatch(answer -> answer.has("_version"));
        scene.cluster.reboot("writer-2");
        scene.cluster.awaitGreen();
        scene.switchTo(SimCluster.OBJECTS);
        scene.world.runFor(Duration.ofSeconds(5));
        scene.cluster.names(Role.BROKER).forEach(scene.cluster::turnOff);

        assertThat(sendAll(path)).isEqualTo(first);
    }

    @Test
    void anAliasThatIsAddedMeanwhileChangesNoTerm() {
        JsonNode first = send("plain/_doc/%d", 0);
        scene.ask("PUT /plain/_alias/shop", "");

        assertThat(send("plain/_doc/%d", 0).required("_primary_term"))
                .as("the resend's term")
                .isEqualTo(first.required("_primary_term"));
        JsonNode later = send("plain/_doc/%d", 1);
        assertThat(later.required("_primary_term"))
                .isNotEqualTo(first.required("_primary_term"))
                .isEqualTo(scene.ask("GET /plain/_doc/1", "").required("_primary_term"));
        assertThat(send("plain/_doc/%d", 1)).isEqualTo(later);
    }

    @Test
    void aChangeOfTheReplicasChangesNoAnswer() {
        JsonNode first = send("plain/_doc/%d", 0);

        scene.ask("PUT /_log/settings", "{'replicas':'1'}");
        scene.world.runFor(Duration.ofSeconds(30));

        assertThat(scene.cluster.state().layout().replicasOf(0)).hasSize(1);
        assertThat(send("plain/_doc/%d", 0)).isEqualTo(first);
    }

    @ParameterizedTest
    @CsvSource({"plain,shop", "v2,plain"})
    void anAliasThatComesAfterTheIndexWasDeletedChangesNoTerm(String index, String alias) {
        JsonNode first = send("plain/_doc/%d", 0);

        scene.ask("DELETE /plain", "");
        scene.ask("PUT /" + index, "{'aliases':{'" + alias + "':{}}}");

        assertThat(send("plain/_doc/%d", 0)).isEqualTo(first);
    }

    @Test
    void anAliasThatTakesTheNameMeanwhileChangesNoTerm() {
        JsonNode first = send("plain/_doc/%d", 0);
        scene.ask("PUT /v2", "");

        scene.ask(
                "POST /_aliases",
                "{'actions':[{'remove_index':{'index':'plain'}},{'add':{'index':'v2','alias':'plain'}}]}");

        assertThat(send("plain/_doc/%d", 0)).isEqualTo(first);
    }

    @Test
    void aDeleteNeitherMakesItsIndexNorTouchesOneThatIsMadeLater() {
        JsonNode first = keyed("DELETE /later/_doc/1", "");
        assertThat(first.at("/error/type").asString("")).isEqualTo("index_not_found_exception");
        assertThat(scene.ask("GET /_mapping", "").propertyNames()).doesNotContain("later");

        assertThat(scene.ask("PUT /later/_doc/1", "{}").required("_version").asInt())
                .isOne();

        assertThat(keyed("DELETE /later/_doc/1", "")).isEqualTo(first);
        assertThat(scene.ask("GET /later/_doc/1", "").required("found").asBoolean())
                .isTrue();
        assertThat(keyed("DELETE /later/_doc/2", "").at("/error/type").asString(""))
                .isEqualTo("idempotency_conflict_exception");
    }

    @Test
    void aBulkKeepsItsItemsWhileTheIndexesOfItsDeletesComeAndGo() {
        scene.ask("PUT /going/_doc/1", "{}");
        String bulk = """
                {"delete":{"_index":"going","_id":"1"}}
                {"delete":{"_index":"coming","_id":"1"}}
                {"index":{"_index":"made"}}
                {}
                """;
        JsonNode first = keyed("POST /_bulk", bulk).required("items");
        assertThat(first.findValuesAsString("status")).containsExactly("200", "404", "201");
        assertThat(scene.ask("GET /_mapping", "").propertyNames())
                .contains("made")
                .doesNotContain("coming");

        scene.ask("PUT /coming/_doc/1", "{}");
        scene.ask("DELETE /going", "");

        assertThat(keyed("POST /_bulk", bulk).required("items")).isEqualTo(first);
        assertThat(scene.ask("GET /_mapping", "").propertyNames()).doesNotContain("going");
    }

    @Test
    void deletesKeepTheirAnswersOnceCleanupHasTakenTheirClaims() {
        scene.ask("PUT /going/_doc/1", "{}");
        String bulk = """
                {"delete":{"_index":"going","_id":"2"}}
                {"delete":{"_index":"coming","_id":"1"}}
                {"delete":{"_index":"never","_id":"1"}}
                """;
        JsonNode one = keyed("DELETE /going/_doc/1", "", "one");
        JsonNode many = keyed("POST /_bulk", bulk).required("items");

        changeIndexesAndTrim("going", "coming");

        assertThat(keyed("DELETE /going/_doc/1", "", "one")).isEqualTo(one);
        assertThat(keyed("POST /_bulk", bulk).required("items")).isEqualTo(many);
        assertThat(keyed("DELETE /going/_doc/3", "", "one").at("/error/type").asString(""))
                .isEqualTo("idempotency_conflict_exception");
    }

    @Test
    void deletesInManyIndexesKeepTheirAnswersOnceCleanupHasTakenTheirClaim() {
        scene.ask("PUT /shop-0", "");
        String bulk = IntStream.range(0, 6)
                .mapToObj("{\"delete\":{\"_index\":\"shop-%d\",\"_id\":\"1\"}}\n"::formatted)
                .collect(Collectors.joining());
        JsonNode first = keyed("POST /_bulk", bulk).required("items");

        changeIndexesAndTrim("shop-0", "shop-1");

        assertThat(keyed("POST /_bulk", bulk).path("items"))
                .as("the resend's items")
                .isEqualTo(first);
    }

    @Test
    void theyDoSoWhileTheLogHasItsPartsAndOnceAllTheirIndexesExist() {
        scene.ask("PUT /shop-7", "");
        String bulk = IntStream.range(0, 24)
                .mapToObj(n -> "{\"delete\":{\"_index\":\"shop-%d\",\"_id\":\"%d\"}}\n".formatted(n % 12, n))
                .collect(Collectors.joining());
        JsonNode first = keyed("POST /_bulk", bulk).required("items");

        IntStream.range(0, 12).forEach(n -> scene.ask("PUT /shop-" + n + "/_doc/" + n, "{}"));
        assertThat(keyed("POST /_bulk", bulk).path("items")).isEqualTo(first);

        changeIndexesAndTrim("shop-7", "shop-1");
        assertThat(keyed("POST /_bulk", bulk).path("items")).isEqualTo(first);
        assertThat(scene.ask("GET /shop-3/_doc/3", "").required("found").asBoolean())
                .isTrue();
    }

    private void changeIndexesAndTrim(String going, String coming) {
        scene.ask("PUT /" + coming + "/_doc/1", "{}");
        scene.ask("DELETE /" + going, "");
        JsonNode before = scene.ask("GET /_log/shards", "").required("shards");
        scene.ask("PUT /_log/settings", "{'retention':'5s'}");
        scene.switchTo(SimCluster.OBJECTS);
        scene.world.runUntil(
                Duration.ofMinutes(4),
                "cleanup",
                () -> scene.cluster.state().shards().stream()
                        .allMatch(shard -> shard.chain().head()
                                >= before.get(shard.number()).required("tail").asLong()));
    }

    private JsonNode keyed(String route, String body) {
        return keyed(route, body, "order");
    }

    private JsonNode keyed(String route, String body, String key) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        scene.http.sendTo("writer-2", route, body, key, answer::complete);
        return scene.world.await(answer).json();
    }

    private List<JsonNode> sendAll(String path) {
        return IntStream.range(0, 8).mapToObj(number -> send(path, number)).toList();
    }

    private JsonNode send(String path, int number) {
        return keyed("PUT /" + path.formatted(number), "{}", "order-" + number);
    }
}
