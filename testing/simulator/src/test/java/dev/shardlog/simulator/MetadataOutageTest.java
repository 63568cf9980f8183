package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.testkit.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A whole cluster whose metadata store has no majority. */
class MetadataOutageTest {
    private final Scene scene = new Scene(1, BROKERS);

    @Test
    @KnownBug(id = "hang-7", failsWith = "the consumer has every acknowledged write")
    void consumersGoOnPastARollThatWasDue() {
        SimConsumer consumer = scene.clients.consumer("reader", true).follow();
        scene.call(0).await();
        scene.until("it is read", () -> consumer.hasReached(Map.of(0, 1L)));
        String writer = scene.owner(0);
        var links = scene.holdLinksOf(writer);
        while (links.hits() == 0) {
            scene.call(0).await();
            scene.runMillis(100);
        }
        scene.cluster
                .names(Role.METADATA)
                .forEach(name -> scene.cluster.node(name).kill());
        long tail = scene.call(0).await().position() + 1;

        scene.runMillis(30_000);
        assertThat(consumer.hasReached(Map.of(0, tail)))
                .as("the consumer has every acknowledged write")
                .isTrue();
    }
}
