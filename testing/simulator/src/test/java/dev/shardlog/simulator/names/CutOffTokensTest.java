package dev.shardlog.simulator.names;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.NetworkPartition;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A revocation holds within a bound on every node, and an outage of the metadata stops no token. */
class CutOffTokensTest {
    private final Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 2, 2, Duration.ofDays(1)), "brokers");
    private final Http http = new Http(scene.cluster, "shop");
    private final String kept = create(http, "kept");
    private final String leaked = create(http, "leaked");

    private static String create(Http http, String name) {
        return http.await("PUT /_tokens/" + name, "{\"rights\": [\"read\", \"write\"]}")
                .get("token")
                .asString();
    }

    private Http.Answer ask(String node, String token, String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.deliver(node, route, body, Map.of("Authorization", "Bearer " + token), answer::complete);
        return scene.world.await(answer);
    }

    private int status(String node, String token) {
        return ask(node, token, "GET /_log/routes", "").status();
    }

    @ParameterizedTest
    @ValueSource(strings = {"indexer-2", "writer-2 indexer-1 indexer-2 broker-1 broker-2 broker-3"})
    void nodesThatAreCutOffStopServingARevokedToken(String far) {
        scene.runMillis(1000);
        Runnable heal = NetworkPartition.of(List.of(far.split(" ")), scene.cluster.names(), true)
                .impose(scene.cluster);
        scene.runMillis(10_000);
        http.sendTo("writer-1", "DELETE /_tokens/leaked", "", null, answer -> {});
        scene.until("the revocation", () -> scene.cluster.state().versionOf("token/leaked") == 0);
        scene.runMillis(30_000);

        assertThat(status("indexer-2", leaked)).isEqualTo(503);
        assertThat(status("writer-1", kept)).isEqualTo(200);

        heal.run();
        scene.runMillis(15_000);
        assertThat(status("indexer-2", leaked)).isEqualTo(401);
        assertThat(status("indexer-2", kept)).isEqualTo(200);
    }

    @Test
    void aNodeThatIsCutOffFromTheMetadataAloneLearnsFromItsPeers() {
        scene.runMillis(1000);
        var _ = NetworkPartition.of(List.of("indexer-2"), scene.cluster.names(Role.METADATA), true)
                .impose(scene.cluster);
        http.sendTo("writer-1", "DELETE /_tokens/leaked", "", null, answer -> {});
        scene.runMillis(45_000);

        assertThat(status("indexer-2", leaked)).isEqualTo(401);
        assertThat(status("indexer-2", kept)).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"pause, none", "kill, none", "pause, kill", "kill, pause", "kill, kill"})
    void writesGoOnWithoutTheMetadata(String ofMembers, String ofIndexer) {
        http.await("PUT /shop/_doc/a", "{\"price\": 1}");
        String producer = http.await("POST /_log/producers", "").get("producer").asString();
        scene.runMillis(1000);
        String writer = scene.owner(0);
        scene.world.wires().refuseCallsToTheDead();
        List.of("metadata-1", "metadata-2").forEach(member -> harm(member, ofMembers));
        harm("indexer-2", ofIndexer);
        scene.runMillis(45_000);

        String append =
                "{'producer': '%s', 'sequence': 1, 'writes': [{'op': 'upsert', 'id': 'a', 'doc': {'price': 2}}]}"
                        .formatted(producer);
        Http.Answer answer = ask(writer, kept, "POST /shop/_append", append.replace('\'', '"'));
        assertThat(answer.status()).as("%s", answer).isEqualTo(200);
    }

    @Test
    void aWriterThatIsCutOffFromTheMetadataLearnsWhomNotToWaitFor() {
        scene.runMillis(1000);
        var _ = NetworkPartition.of(scene.cluster.names(Role.WRITER), scene.cluster.names(Role.METADATA), true)
                .impose(scene.cluster);
        scene.runMillis(10_000);
        harm("indexer-2", "pause");
        scene.runMillis(45_000);

        assertThat(status("writer-1", kept)).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "kill, 10000, writer-2 indexer-1 indexer-2 broker-1, 200",
        "pause, 10000, writer-2 indexer-1 indexer-2 broker-1, 503",
        "kill, 0, writer-2 indexer-1 indexer-2 broker-1, 503"
    })
    void othersCountAgainstTheRestUnlessTheyWereDownAndRefuseConnections(
            String how, int millisBeforeOutage, String others, int expected) {
        scene.runMillis(1000);
        scene.world.wires().refuseCallsToTheDead();
        List.of(others.split(" ")).forEach(node -> harm(node, how));
        if (millisBeforeOutage > 0) {
            scene.runMillis(millisBeforeOutage);
        }
        List.of("metadata-1", "metadata-2").forEach(member -> harm(member, how));
        scene.runMillis(45_000);

        assertThat(status("writer-1", kept)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"kill, 1", "kill, 10000", "pause, 10000"})
    void writesToObjectsGoOnWithoutTheBrokersAndTheMetadata(String how, int millisBeforeOutage) {
        Scene small = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 2, 1, Duration.ofDays(1)), "objects");
        Http client = new Http(small.cluster, "shop");
        String token = create(client, "feed");
        client.await("PUT /shop/_doc/a", "{\"price\": 1}");
        small.runMillis(1000);
        String writer = small.owner(0);
        small.world.wires().refuseCallsToTheDead();
        small.cluster.names(Role.BROKER).forEach(broker -> harm(small, broker, how));
        small.runMillis(millisBeforeOutage);
        small.cluster.names(Role.METADATA).forEach(member -> harm(small, member, how));
        small.runMillis(45_000);

        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        client.deliver(
                writer,
                "PUT /shop/_doc/a",
                "{\"price\": 2}",
                Map.of("Authorization", "Bearer " + token),
                answer::complete);
        assertThat(small.world.await(answer).status()).isEqualTo(200);
    }

    private void harm(String node, String how) {
        harm(scene, node, how);
    }

    private static void harm(Scene scene, String node, String how) {
        if (how.equals("pause")) {
            scene.cluster.node(node).pause();
        } else if (how.equals("kill")) {
            scene.cluster.turnOff(node);
        }
    }
}
