package dev.shardlog.simulator.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.ProducerId;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class LargeCheckpointTest {
    /** Their checkpoint is larger than a simulated writer's segments. */
    private static final int KEYS = 2000;

    @Test
    void aCheckpointThatFillsASegmentDoesNotMakeEachWriteRoll() {
        Scene scene = new Scene(1, SimCluster.BROKERS);
        for (int key = 0; key < KEYS; key++) {
            var _ = scene.new Call(ProducerId.claiming(key), 1, 0).send();
            scene.runMillis(1);
        }
        scene.runMillis(5000);
        Set<Object> segments = new HashSet<>();

        for (int write = 0; write < 20; write++) {
            scene.call(0).await();
            scene.runMillis(100);
            segments.add(scene.open(0).id());
        }

        assertThat(segments).hasSizeLessThanOrEqualTo(3);
    }
}
