package dev.shardlog.simulator.availability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.LinkTrial;
import dev.shardlog.simulator.NetworkPartition;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

@Tag("slow")
class CutLinkTest {
    private static final int DOCUMENTS = 12;

    /** There are three zones, of which the first two have an indexer each. */
    @ParameterizedTest(name = "on {0}, from {1} to {2}, whole zones: {3}, both ways: {4}")
    @CsvSource({
        "brokers, indexer-1, writer-2, true, true",
        "objects, indexer-1, writer-2, true, true",
        "brokers, indexer-1, writer-3, true, false",
        "brokers, indexer-2, writer-3, true, true",
        "brokers, writer-3, writer-1, false, true",
        "brokers, indexer-1, writer-1, false, false"
    })
    void twoSecondsAfterALinkFailsEveryNodeAnswersGetsAndSearches(
            String backend, String from, String to, boolean wholeZones, boolean bothWays) {
        Scene scene = new Scene(1, new SimCluster.Shape(6, 3, 1, 3, 3, 3, 2, Duration.ofHours(1)), backend, 3);
        SimCluster cluster = scene.cluster;
        Http http = new Http(cluster, "shop");
        for (int id = 0; id < DOCUMENTS; id++) {
            http.await("PUT /shop/_doc/" + id + "?refresh=true", "{}");
        }

        NetworkPartition.of(
                        wholeZones ? cluster.zone(from) : List.of(from),
                        wholeZones ? cluster.zone(to) : List.of(to),
                        bothWays)
                .impose(cluster);
        scene.runMillis(2000);

        for (int round = 0; round < 8; round++) {
            List<Http.Answer> answers = new ArrayList<>();
            for (String node : cluster.names(Role.WRITER, Role.INDEXER)) {
                http.sendTo(node, "GET /shop/_count", "", null, answers::add);
                for (int id = 0; id < DOCUMENTS; id++) {
                    http.sendTo(node, "GET /shop/_doc/" + id, "", null, answers::add);
                }
            }
            http.sendTo("writer-3", "PUT /shop/_doc/" + round + "?refresh=true", "{}", null, answers::add);
            scene.runMillis(3000);

            assertThat(http.isIdle()).as("round %d: %s", round, http).isTrue();
            assertThat(answers).allMatch(Http.Answer::isOk);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noRequestFailsOrWaitsTwoSecondsWhileAnyOneLinkHasFailed(long seed) {
        assertThat(LinkTrial.run(seed).longestWait()).isLessThanOrEqualTo(Duration.ofSeconds(2));
    }

    static LongStream seeds() {
        return LongStream.range(24, 36);
    }

    @Test
    void aGatewayThatReachesNoReplicaOfAPartitionSearchesThroughAnotherNode() {
        Scene scene = new Scene(1, new SimCluster.Shape(2, 1, 1, 2, 3, 1, 1, Duration.ofHours(1)), SimCluster.BROKERS);
        Http http = new Http(scene.cluster, "shop");
        http.await("PUT /shop/_doc/0?refresh=true", "{}");
        NetworkPartition.of(List.of("writer-1"), List.of("indexer-1"), true).impose(scene.cluster);
        scene.runMillis(2000);

        List<Http.Answer> answers = new ArrayList<>();
        http.sendTo("writer-1", "GET /shop/_count", "", null, answers::add);
        scene.runMillis(3000);

        assertThat(answers).as("a search goes round the link").anyMatch(Http.Answer::isOk);
    }

    @Test
    void exportsChangesAndJobsGoRoundALinkToo() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 1, 1, 2, 3, 1, 1, Duration.ofHours(1)), SimCluster.BROKERS);
        Http http = new Http(scene.cluster, "shop");
        http.await("PUT /_log/settings", "{\"changes\":\"true\"}");
        http.await("PUT /v1", "{\"aliases\":{\"shop\":{}}}");
        http.await("PUT /v2", "");
        http.await("PUT /shop/_doc/0?refresh=true", "{}");
        NetworkPartition.of(List.of("writer-1"), List.of("indexer-1"), true).impose(scene.cluster);

        askFirstWriter(scene, http, "POST /shop/_export", "");
        assertThat(askFirstWriter(scene, http, "GET /_log/shards/0/changes?from=0", "")
                        .path("changes"))
                .hasSize(1);
        askFirstWriter(scene, http, "PUT /_log/jobs/v2", "{\"reindex\":\"shop\"}");
        scene.runMillis(20_000);

        assertThat(http.await("GET /_log/jobs", "").at("/jobs/0/state").asString())
                .isEqualTo("done");
        assertThat(http.await("GET /shop/_doc/0", "").path("_index").asString()).isEqualTo("v2");
    }

    @Test
    void aDetourEndsUnderLightUse() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 1, 1, 2, 3, 1, 1, Duration.ofHours(1)), SimCluster.BROKERS);
        Http http = new Http(scene.cluster, "shop");
        http.await("PUT /shop/_doc/0", "{}");
        Runnable mend = NetworkPartition.of(List.of("writer-1"), List.of("indexer-1"), true)
                .impose(scene.cluster);
        askFirstWriter(scene, http, "GET /shop/_doc/0", "");
        mend.run();

        AtomicBoolean direct = new AtomicBoolean();
        scene.world.wires().drop(message -> {
            direct.compareAndSet(false, message.request() instanceof IndexerMessages.GetDocument);
            return false;
        });
        for (int get = 0; get < 15; get++) {
            askFirstWriter(scene, http, "GET /shop/_doc/0", "");
            scene.runMillis(1000);
        }

        assertThat(direct).as("whether a get has used the link").isTrue();
    }

    private static JsonNode askFirstWriter(Scene scene, Http http, String route, String body) {
        CompletableFuture<Http.Answer> sent = new CompletableFuture<>();
        http.sendTo("writer-1", route, body, null, sent::complete);
        Http.Answer answer = scene.world.await(sent);
        assertThat(answer.isOk()).as("%s", answer).isTrue();
        return answer.json();
    }

    /** A failed link delivers what it holds once it works again. Only the copies that went round it have been turned away. */
    @ParameterizedTest(name = "the next write goes through {0}, and the late one lands: {1}")
    @CsvSource({"writer-1, true", "indexer-1, false"})
    void aWriteThatAFailedLinkStillHoldsIsNotSaidToBeUnlogged(String nextGateway, boolean lands) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, 1, Duration.ofHours(1)), SimCluster.BROKERS);
        Http http = new Http(scene.cluster, "shop");
        scene.runMillis(11_000);
        Wires wires = scene.world.wires();
        Wires.Rule outage = wires.hold(message -> message.to().startsWith("metadata"));
        Wires.Rule link = wires.hold(
                message -> message.from().equals("indexer-1") && message.to().equals("writer-1"));
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo("indexer-1", "PUT /shop/_doc/late?timeout=1s", "{}", null, answer::complete);
        int status = scene.world.await(answer).status();

        outage.lift();
        // Through the same gateway, it has the same producer, so the late copy's older sequence is refused.
        CompletableFuture<Http.Answer> other = new CompletableFuture<>();
        http.sendTo(nextGateway, "PUT /shop/_doc/other", "{}", null, other::complete);
        assertThat(scene.world.await(other).isOk()).isTrue();
        link.lift();
        scene.runMillis(1000);

        assertThat(http.await("POST /shop/_mget", "{\"ids\":[\"late\"]}")
                        .requiredAt("/docs/0/found")
                        .asBoolean())
                .isEqualTo(lands);
        assertThat(status).as("the status of a write that could land").isEqualTo(500);
    }
}
