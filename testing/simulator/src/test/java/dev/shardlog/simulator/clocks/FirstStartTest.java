package dev.shardlog.simulator.clocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new cluster knows only the hosts that have joined, so at first one of them can give most of the clocks. */
class FirstStartTest {
    private final World world = new World(1);
    private final SimCluster cluster = new SimCluster(world, SimCluster.Shape.SMALL, SimCluster.BROKERS);

    @Test
    void aDateThatWasWrongBeforeAnyShardOpenedLeavesNoMark() {
        List<String> writers = cluster.names(Role.WRITER);
        writers.forEach(name -> cluster.node(name).kill());
        for (Duration error : List.of(Duration.ofHours(1), Duration.ZERO)) {
            cluster.names(Role.METADATA).forEach(name -> cluster.skewClock(name, error));
            world.runFor(Duration.ofSeconds(5));
        }
        writers.forEach(cluster::reboot);
        cluster.awaitGreen();

        SimNode app = world.start("app");
        Producer producer = new Producer(app, new Clients(cluster).router(app), ProducerOptions.DEFAULT);
        List<Ack> acks = world.await(producer.append(List.of(Write.upsert("shop", "a", "{}"))));
        assertThat(acks.getFirst().timestamp()).isLessThan(app.wallMicros() + 100_000);
    }
}
