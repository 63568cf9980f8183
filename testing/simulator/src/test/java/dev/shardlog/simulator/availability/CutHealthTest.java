package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.NetworkPartition;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What health says while links are cut. */
class CutHealthTest {
    private final Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, 1, Duration.ofHours(1)), BROKERS);

    private void cut(List<String> from, List<String> to) {
        NetworkPartition.of(from, to, false).impose(scene.cluster);
    }

    private String healthAt(String node) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        new Http(scene.cluster, "asks-" + node).sendTo(node, "GET /_cluster/health", "", null, answer::complete);
        return scene.world.await(answer).json().toString();
    }

    @ParameterizedTest
    @ValueSource(strings = {"writer-1", "indexer-1"})
    void healthIsRedIfAWriterThatTheMetadataDoesNotHearReachesNoBackend(String asked) {
        scene.call(0).await();
        cut(List.of("writer-1"), scene.cluster.names(Role.METADATA, Role.BROKER, Role.OBJECT_LOG));
        CompletableFuture<?> write = scene.call(0).send();
        scene.runMillis(6000);

        assertThat(write).isNotDone();
        assertThat(healthAt(asked)).contains("\"red\"", "no writes are taken by shard 0");
    }

    @Test
    void aNodeThatAloneDoesNotReachAWriterSaysSo() {
        cut(List.of("indexer-1"), List.of("writer-1", "coordinator-1"));
        scene.call(0).await();

        assertThat(healthAt("indexer-1")).contains("\"red\"", "this node has no answer from the writer of shard 0");
    }

    @Test
    void aNodeThatReachesAWriterByADetourIsNotRed() {
        cut(List.of("indexer-1"), List.of("writer-1"));
        scene.call(0).await();

        assertThat(healthAt("indexer-1")).contains("\"status\"").doesNotContain("\"red\"", "no answer from the writer");
    }
}
