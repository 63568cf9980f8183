package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A real loop stretches the pauses of periodic tasks, which must not add up in a limit. */
class StretchedPausesTest {
    @Test
    void aWriterThatNobodyCanCallLosesItsShardsAsSoonAsEver() {
        Scene scene = new Scene(1, new SimCluster.Shape(2, 3, 1, 2, 3, 1, 0, Duration.ofHours(1)), BROKERS);
        scene.cluster.node(scene.cluster.leader()).stretchPauses(2);
        scene.runMillis(6000);
        String owner = scene.shard(0).owner();

        var _ = scene.world
                .wires()
                .drop(message -> !message.answer() && message.to().equals(owner));
        scene.runMillis(600);

        assertThat(scene.shard(0).owner()).isNotEqualTo(owner);
    }
}
