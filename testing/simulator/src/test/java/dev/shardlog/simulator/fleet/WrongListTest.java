package dev.shardlog.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WrongListTest {
    @Test
    void aMemberThatListsOnlyItselfDoesNotSplitTheMetadata() {
        Scene scene = new Scene(4, SimCluster.BROKERS);
        scene.clients.pipeline(Duration.ofMillis(10), ProducerOptions.DEFAULT);
        scene.runMillis(1000);
        long version = scene.cluster.state().version();
        // The other two keep running. The scene checks that no version of the metadata has two states.
        scene.cluster.relistMembers(List.of("metadata-2", "metadata-3"), 0);
        scene.runMillis(30_000);
        assertThat(scene.cluster.condition("metadata-1").waitingFor()).contains("a list of members that keeps most of");
        assertThat(scene.cluster.state().version()).isGreaterThan(version);
    }
}
