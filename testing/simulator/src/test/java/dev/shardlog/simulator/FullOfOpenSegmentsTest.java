package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Brokers that fill up before any segment has ended. */
class FullOfOpenSegmentsTest {
    private static final int SHARDS = 64;

    /** Too little to end a segment. */
    private static final int WRITE_BYTES = 24 << 10;

    @Test
    @KnownBug(id = "hang-4", failsWith = "a write, once all has expired")
    void aShorterRetentionFreesThem() {
        Scene scene = new Scene(1, new SimCluster.Shape(SHARDS, 3, 1, 1, 3, 1, 0, Duration.ofDays(2)), BROKERS);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(OBJECTS, true)));
        scene.allowCleanup();
        for (int shard = 0; shard < SHARDS; shard++) {
            List<Write> writes = List.of(scene.history.newWrite(shard, scene.clients.idIn(shard), WRITE_BYTES));
            scene.clients.record(
                    writes,
                    scene.world.await(scene.router.appendNumbered(
                            ProducerId.issue(scene.app), 1, writes, Duration.ofSeconds(2))));
        }
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).disk().setCapacity(2 << 20));
        scene.runMillis(2000);
        assertThat(scene.cluster.state().shards())
                .allMatch(shard -> shard.chain().segments().size() == 1);
        assertThat(scene.cluster.condition("broker-1").figures()).containsEntry("free_bytes", 0L);

        scene.world.await(scene.clients.commit(new SettingsCommand.Configure(null, 1000L)));
        scene.runMillis(15_000);
        var write = scene.call(0).attempt(Duration.ofSeconds(10));
        scene.runMillis(10_000);
        assertThat(write).as("a write, once all has expired").isCompleted();
    }
}
