package dev.shardlog.simulator.resends;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.MetadataVersion;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stock client's deletion, of which the network delivers a copy late and on an open connection. */
@Tag("slow")
class RepeatedDeletionsTest {
    private static final Map<String, String> PYTHON = Map.of("User-Agent", "opensearch-py/3.0.0 (Python 3.13.1)");

    private final Scene scene = new Scene(1, new SimCluster.Shape(2, 3, 1, 2, 3, 1, 1, Duration.ofDays(1)), "brokers");
    private final Http http = new Http(scene.cluster, "shop");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateCopySparesTheIndexThatWasMadeSince(boolean foundAnIndex) {
        if (foundAnIndex) {
            http.await("PUT /blue", "");
        }
        assertThat(delete("writer-1", PYTHON)).isEqualTo(foundAnIndex ? 200 : 404);
        http.await("PUT /blue/_doc/1", "{}");

        assertThat(delete("writer-2", PYTHON)).isEqualTo(503);
        scene.world.runFor(Duration.ofSeconds(11));
        assertThat(delete("writer-1", PYTHON)).as("a further copy").isEqualTo(503);

        assertThat(hasIndex()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"writer-1", "writer-2"})
    void copiesThatArriveTogetherDoNotPassForEachOthersResend(String node) {
        deleteAndMakeAgain(PYTHON);

        List<CompletableFuture<Http.Answer>> copies =
                List.of(start("writer-1", PYTHON), start(node, PYTHON), start(node, PYTHON));

        assertThat(copies).map(copy -> scene.world.await(copy).status()).containsOnly(503);
        assertThat(hasIndex()).isTrue();
    }

    @Test
    void aCallerThatWaitsGetsThroughWithOneResendToAnyNode() {
        deleteAndMakeAgain(PYTHON);

        for (String node : List.of("writer-1", "writer-2", "indexer-1")) {
            assertThat(delete("writer-1", PYTHON)).isEqualTo(503);
            assertThat(delete(node, PYTHON)).isEqualTo(200);
            assertThat(hasIndex()).isFalse();
            http.await("PUT /blue", "");
        }
    }

    @Test
    void aClientThatDoesNotResendOrStatesAVersionIsNotRefused() {
        deleteAndMakeAgain(PYTHON);
        deleteAndMakeAgain(Map.of("User-Agent", "curl/8.14.1"));

        String version = http.await("GET /_cluster/version", "").get("version").asString();
        assertThat(delete("writer-1", Map.of("User-Agent", PYTHON.get("User-Agent"), MetadataVersion.HEADER, version)))
                .isEqualTo(200);
    }

    @Test
    void anOldDeletionIsForgotten() {
        deleteAndMakeAgain(PYTHON);
        scene.world.runFor(Duration.ofMinutes(19));

        assertThat(delete("writer-1", PYTHON)).isEqualTo(200);
    }

    private void deleteAndMakeAgain(Map<String, String> headers) {
        http.await("PUT /blue/_doc/1", "{}");
        assertThat(delete("writer-1", headers)).isEqualTo(200);
        http.await("PUT /blue", "");
    }

    private boolean hasIndex() {
        return http.await("GET /_mapping", "").has("blue");
    }

    private int delete(String node, Map<String, String> headers) {
        return scene.world.await(start(node, headers)).status();
    }

    private CompletableFuture<Http.Answer> start(String node, Map<String, String> headers) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.deliver(node, "DELETE /blue", "", headers, answer::complete);
        return answer;
    }
}
