package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.reader.Fetch;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** With two of a shard's brokers declared lost, it goes on from the third's end unless someone has seen more. */
class TwoBrokersLostTest {
    private final Scene scene = new Scene(1, BROKERS);
    private final String first = scene.owner(0);

    private void commit(Command command) {
        scene.world.await(scene.clients.commit(command));
    }

    /** Positions 0 to 2 reach all three brokers. Position 3 misses the third, which cannot know. */
    private Wires.Rule missTheLastWrite() {
        List.of(0, 1, 2).forEach(write -> scene.call(0).await());
        scene.runMillis(100);
        Wires.Rule cut = scene.world.wires().drop(scene.between(first, "broker-3", false));
        scene.call(0).await();
        return cut;
    }

    private void loseTwoBrokers() {
        List<String> lost = List.of("broker-1", "broker-2");
        lost.forEach(name -> scene.cluster.node(name).kill());
        lost.forEach(name -> commit(new MemberCommand.Judge(
                name, scene.cluster.state().members().get(name).incarnation(), Liveness.LOST)));
        lost.forEach(name -> scene.cluster.add(Role.BROKER, BROKERS));
    }

    private void assertWaitsUntilADiskIsBack(String because) {
        scene.runMillis(20_000);
        assertThat(scene.shard(0).isOpen()).isFalse();
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains("positions 3-3 are gone", because);

        scene.cluster.names().stream()
                .filter(name -> !scene.cluster.node(name).alive())
                .forEach(scene.cluster::reboot);
        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(5);
    }

    @Test
    void itGoesOnIfTheThirdHasAllThatAnyoneSaw() {
        SimConsumer reader = scene.clients.consumer("reader", false).follow().commit();
        scene.call(0).await();
        scene.until("it is read", () -> reader.hasReached(Map.of(0, 1L)));
        scene.runMillis(100);
        scene.cluster.node(first).kill();
        loseTwoBrokers();

        scene.awaitTakeover(0, first);
        assertThat(scene.open(0).start()).isEqualTo(1);
    }

    @Test
    void itWaitsIfAReaderHasSeenMore() {
        SimConsumer reader = scene.clients.consumer("reader", false).follow();
        missTheLastWrite().lift();
        scene.until("it is read", () -> reader.hasReached(Map.of(0, 4L)));
        scene.cluster.node(first).kill();
        loseTwoBrokers();
        assertWaitsUntilADiskIsBack("a reader has passed them");
    }

    @Test
    void itWaitsIfAConsumerHasCommittedMoreAndStopped() {
        scene.clients.consumer("reader", false);
        missTheLastWrite().lift();
        commit(new ConsumerCommand.Pass(
                "reader", scene.cluster.state().consumers().get("reader").generation(), new TreeMap<>(Map.of(0, 4L))));
        scene.cluster.node(first).kill();
        loseTwoBrokers();
        assertWaitsUntilADiskIsBack("reader has committed past them");
    }

    @Test
    void itWaitsIfTheLastWriterLivesAndHasAcknowledgedMore() {
        Wires.Rule cut = missTheLastWrite();
        Wires.Rule links = scene.holdLinksOf(first);
        String heir = scene.cluster.names(Role.WRITER).stream()
                .filter(name -> !name.equals(first))
                .findFirst()
                .orElseThrow();
        List.of("broker-1", "broker-2").forEach(name -> scene.cluster.node(name).kill());
        commit(new MemberCommand.Assign(
                List.of(new MemberCommand.Assign.Move(0, scene.shard(0).chain().epoch(), heir))));
        loseTwoBrokers();
        scene.runMillis(15_000);
        assertThat(scene.shard(0).isOpen()).isFalse();
        links.lift();
        assertThat(cut.hits()).isPositive();
        cut.lift();
        assertWaitsUntilADiskIsBack(first + " has acknowledged them");
    }

    @Test
    void itWaitsIfTheLastWriterIsCutOffFromTheMetadataAndHasAcknowledgedMore() {
        Wires.Rule cut = missTheLastWrite();
        Wires.Rule unheard = scene.world.wires().drop(scene.between(first, "metadata", false));
        List.of("broker-1", "broker-2").forEach(name -> scene.cluster.node(name).kill());
        scene.until("it is judged down", () -> !scene.owner(0).equals(first));
        loseTwoBrokers();
        scene.runMillis(15_000);
        assertThat(scene.shard(0).isOpen()).isFalse();
        unheard.lift();
        cut.lift();
        assertWaitsUntilADiskIsBack(first + " has acknowledged them");
    }

    @Test
    void aReadOfAPositionThatNeverExistedHoldsTheShardUntilItsOwnerRestarts() {
        scene.call(0).await();
        scene.runMillis(100);
        scene.cluster.node(first).kill();
        loseTwoBrokers();
        scene.until("it has a new owner", () -> !scene.owner(0).equals(first));
        String heir = scene.owner(0);
        Fetch beyond = new Fetch(List.of(new Fetch.Cursor(0, 1000, 1024, false)), 100);
        scene.world.await(scene.app.network().call(World.addressOf(heir), beyond, Duration.ofSeconds(1)));
        scene.runMillis(20_000);
        assertThat(scene.cluster.condition(heir).waitingFor()).contains("positions 1-999", "a reader has passed them");

        scene.cluster.node(heir).kill();
        scene.cluster.reboot(heir);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
    }
}
