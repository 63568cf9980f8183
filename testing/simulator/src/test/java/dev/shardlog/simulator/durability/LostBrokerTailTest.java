package dev.shardlog.simulator.durability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.log.Segment;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Rot;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two brokers confirm a write and lose power at once. One returns without it, and the other's disk is lost. */
class LostBrokerTailTest {
    private static Scene scene(int indexers) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, indexers, Duration.ofHours(1)), BROKERS);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(SimCluster.OBJECTS, true)));
        scene.cluster.node("broker-3").kill();
        scene.runMillis(3000);
        return scene;
    }

    private static void assertWaitsUntilTheDiskIsBack(Scene scene, UnaryOperator<SimDisk> fault, String because) {
        scene.cluster
                .names(Role.WRITER, Role.BROKER)
                .forEach(name -> scene.cluster.node(name).kill());
        SimDisk first = scene.cluster.node("broker-1").disk();
        first.losePower();
        scene.cluster.start("broker-1", fault.apply(first));
        SimDisk lost = scene.cluster.node("broker-2").disk();
        scene.cluster.start("broker-2", new SimDisk(scene.world.random()));
        scene.cluster.names().stream()
                .filter(name -> !scene.cluster.node(name).alive())
                .forEach(scene.cluster::reboot);
        scene.runMillis(10_000);
        assertThat(scene.shard(0).isOpen()).as("the shard has opened short").isFalse();
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains(because);

        scene.cluster.node("broker-2").kill();
        scene.cluster.start("broker-2", lost);
        scene.until("it opens", () -> scene.shard(0).isOpen());
        assertThat(scene.open(0).start()).isEqualTo(2);
    }

    @Test
    void anIndexerIsAWitness() {
        Scene scene = scene(1);
        Http http = new Http(scene.cluster, "shopper");
        http.await("PUT /shop/_doc/first", "{}");
        scene.runMillis(2000);
        SimDisk old = scene.cluster.node("broker-1").disk().copy();
        http.await("PUT /shop/_doc/lost", "{}");

        assertWaitsUntilTheDiskIsBack(scene, latest -> old, "indexer-1 has applied them");
    }

    @Test
    void noPositionIsGivenAgainWhenNobodyHasSeenIt() {
        Scene scene = scene(0);
        scene.call(0).await();
        scene.runMillis(2000);
        scene.call(0).await();
        Segment open = scene.open(0);

        assertWaitsUntilTheDiskIsBack(
                scene,
                disk -> {
                    Rot.destroy(disk, open.id(), open.offsetOf(1));
                    return disk;
                },
                "broker-1 had it");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theMetadataIsAWitnessOfWritesThatAreASecondOld(boolean membersLosePower) {
        Scene scene = scene(0);
        scene.call(0).await();
        scene.runMillis(2000);
        SimDisk old = scene.cluster.node("broker-1").disk().copy();
        scene.call(0).await();
        scene.runMillis(1000);
        if (membersLosePower) {
            for (String member : scene.cluster.names(Role.METADATA)) {
                scene.cluster.node(member).kill();
                scene.cluster.node(member).disk().losePower();
            }
        }

        assertWaitsUntilTheDiskIsBack(
                scene, latest -> old, "positions 1-1 are gone without it, and the metadata records");
    }

    @Test
    void theMetadataIsAWitnessBeforeItShowsThatTheBrokersHaveRestarted() {
        Scene scene = scene(0);
        scene.call(0).await();
        scene.runMillis(2000);
        SimDisk old = scene.cluster.node("broker-1").disk().copy();
        scene.call(0).await();
        scene.runMillis(1000);
        Wires.Rule slowJoins = scene.world
                .wires()
                .hold(message -> message.from().startsWith("broker")
                        && message.request() instanceof MetadataProtocol.CommitCommand);
        scene.cluster.node("coordinator-1").schedule(Duration.ofMillis(600), slowJoins::lift);

        assertWaitsUntilTheDiskIsBack(scene, latest -> old, "the metadata records");
    }

    @Test
    void noPositionOfTheLastSecondIsGivenAgainAfterAnOldAndAnEmptyDisk() {
        Scene scene = scene(0);
        scene.call(0).await();
        scene.runMillis(2000);
        SimDisk old = scene.cluster.node("broker-1").disk().copy();
        scene.call(0).await();

        assertWaitsUntilTheDiskIsBack(scene, latest -> old, "notes that they were durable");
    }
}
