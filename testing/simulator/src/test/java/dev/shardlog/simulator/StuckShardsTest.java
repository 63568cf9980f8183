package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StuckShardsTest {
    /** A simulated writer holds 64 KiB of writes that are not yet durable. */
    @Test
    @KnownBug(id = "hang-9", failsWith = "a small write to a healthy shard")
    void aShardOnADeadBackendStarvesNoOther() {
        Scene scene = new Scene(1, new SimCluster.Shape(2, 3, 1, 1, 3, 1, 0, Duration.ofDays(1)), BROKERS);
        scene.world.await(scene.clients.order(OBJECTS, List.of(0)));
        scene.until("shard 0 is on objects", () -> scene.shard(0).settledOn(OBJECTS));
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(BROKERS, true)));
        scene.call(1).await();
        scene.cluster.node("object-log-1").kill();
        List<Write> large = List.of(scene.history.newWrite(0, scene.clients.idIn(0), 100 << 10));
        var stuck = scene.router.appendNumbered(ProducerId.issue(scene.app), 1, large, Duration.ofSeconds(2));
        scene.runMillis(3000);
        assertThat(stuck).isCompletedExceptionally();

        var healthy = scene.call(1).send();
        scene.runMillis(20_000);
        assertThat(healthy).as("a small write to a healthy shard").isCompleted();
    }
}
