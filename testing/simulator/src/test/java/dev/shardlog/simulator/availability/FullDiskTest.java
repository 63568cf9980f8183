package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.status.Holdback;
import dev.shardlog.loglet.Placement;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimConsumer;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskTest {
    private static final int CAPACITY_BYTES = 3 << 20;
    private static final int WRITE_BYTES = 16 << 10;

    private final Scene scene = new Scene(2, BROKERS);
    private final List<String> brokers = scene.cluster.names(Role.BROKER);

    private boolean areFull() {
        return brokers.stream()
                        .filter(name -> scene.cluster.condition(name).figures().get("free_bytes") == 0)
                        .count()
                >= 2;
    }

    private CompletableFuture<List<Ack>> write(int shard, int bytes) {
        return write(scene, shard, bytes);
    }

    private static CompletableFuture<List<Ack>> write(Scene scene, int shard, int bytes) {
        ProducerId producer = ProducerId.issue(scene.app);
        List<Write> writes = List.of(scene.history.newWrite(producer.hashCode(), scene.clients.idIn(shard), bytes));
        return scene.app
                .retry(
                        Duration.ofMillis(500),
                        () -> true,
                        () -> scene.router.appendNumbered(producer, 1, writes, Duration.ofSeconds(2)))
                .thenApply(acks -> scene.clients.record(writes, acks));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Tag("trap-37")
    void aStalledConsumerIsNamedAndAllRecoversWhenItResumes(boolean mayFallBack) {
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(OBJECTS, !mayFallBack)));
        scene.allowCleanup();
        SimConsumer stalled = scene.clients.consumer("stalled", true);
        brokers.forEach(name -> scene.cluster.node(name).disk().setCapacity(CAPACITY_BYTES));
        List<CompletableFuture<List<Ack>>> writes = new ArrayList<>();
        while (!areFull()) {
            assertThat(writes).as("the writes that it takes to fill the disks").hasSizeLessThan(1000);
            writes.add(write(writes.size() % 2, WRITE_BYTES));
            scene.runMillis(50);
        }
        // A broker at its limit still finds room as it drops spare files and padding, but never a whole disk of it.
        IntStream.range(0, 20).forEach(more -> writes.add(write(0, CAPACITY_BYTES / 20)));
        scene.runMillis(15_000);

        assertThat(writes.stream().allMatch(CompletableFuture::isDone))
                .as("moved to the other backend")
                .isEqualTo(mayFallBack);
        assertThat(Holdback.worst(scene.cluster.state(), BROKERS))
                .hasValueSatisfying(worst -> assertThat(worst.consumer()).isEqualTo("stalled"));

        stalled.follow().commit();
        scene.until("every write is acknowledged", () -> writes.stream().allMatch(CompletableFuture::isDone));
        assertThat(scene.verify()).isEqualTo(writes.size());
        assertThat(scene.open(0).backend()).isEqualTo(BROKERS);
        assertThat(areFull()).isFalse();
    }

    /** A segment that a takeover has ended has no recorded size. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrainWaitsForRoomAndLeavesItsTargetWritable(boolean sizesAreUnknown) {
        scene.switchTo(OBJECTS);
        for (int written = 0; written < 40; written++) {
            Wires.Rule rolls = sizesAreUnknown ? scene.holdLinksOf(scene.owner(0)) : null;
            scene.world.await(write(0, CAPACITY_BYTES / 30));
            if (rolls != null) {
                String owner = scene.owner(0);
                scene.cluster.node(owner).kill();
                scene.awaitTakeover(0, owner);
                rolls.lift();
                scene.cluster.reboot(owner);
                scene.cluster.awaitGreen();
            }
        }
        scene.switchTo(BROKERS);
        assertThat(scene.cluster.state().endedBytesOn(OBJECTS) < CAPACITY_BYTES / 4)
                .isEqualTo(sizesAreUnknown);
        brokers.forEach(name -> scene.cluster.node(name).disk().setCapacity(CAPACITY_BYTES));
        scene.runMillis(3000);

        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(OBJECTS, BROKERS, 1 << 20)));
        for (int step = 0; step < 300; step++) {
            scene.runMillis(100);
            assertThat(areFull()).as("the drain has filled its target").isFalse();
        }
        assertThat(scene.cluster.condition("coordinator-1").waitingFor()).contains("room on 'brokers'");

        brokers.forEach(name -> scene.cluster.node(name).disk().setCapacity(10L * CAPACITY_BYTES));
        scene.until("it is drained", () -> !scene.cluster.state().isInUse(OBJECTS));
        assertThat(scene.verify()).isEqualTo(40);
    }

    @Test
    void aCopyThatWouldFillItsTargetGivesItsRoomBack() {
        scene.switchTo(OBJECTS);
        String owner = scene.owner(0);
        Wires.Rule rolls = scene.holdLinksOf(owner);
        IntStream.range(0, 40).forEach(more -> scene.world.await(write(0, CAPACITY_BYTES / 30)));
        scene.cluster.node(owner).kill();
        scene.awaitTakeover(0, owner);
        rolls.lift();
        scene.cluster.reboot(owner);
        scene.switchTo(BROKERS);
        brokers.forEach(name -> scene.cluster.node(name).disk().setCapacity(CAPACITY_BYTES));
        scene.runMillis(3000);
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(OBJECTS, BROKERS, 1 << 20)));
        scene.runMillis(40_000);

        assertThat(scene.cluster.condition("coordinator-1").waitingFor()).contains("more room on 'brokers'");
        assertThat(brokers)
                .allSatisfy(name -> assertThat(
                                scene.cluster.condition(name).figures().get("free_bytes"))
                        .isGreaterThan(CAPACITY_BYTES / 2));
    }

    @Test
    void aDrainGoesOnAfterItsSmallestBrokerHasBeenDown() {
        scene.switchTo(OBJECTS);
        String owner = scene.owner(0);
        Wires.Rule rolls = scene.holdLinksOf(owner);
        IntStream.range(0, 40).forEach(more -> scene.world.await(write(0, WRITE_BYTES)));
        scene.cluster.node(owner).kill();
        scene.awaitTakeover(0, owner);
        rolls.lift();
        scene.cluster.reboot(owner);
        scene.switchTo(BROKERS);
        brokers.forEach(name -> scene.cluster.node(name).disk().setCapacity(20L * CAPACITY_BYTES));
        scene.cluster.node("broker-3").disk().setCapacity(CAPACITY_BYTES);
        scene.runMillis(3000);
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(OBJECTS, BROKERS, 2 * WRITE_BYTES)));
        scene.runMillis(2000);
        scene.cluster.node("broker-3").kill();
        scene.runMillis(4000);
        scene.cluster.reboot("broker-3");

        scene.until("it is drained", () -> !scene.cluster.state().isInUse(OBJECTS));
        assertThat(scene.verify()).isEqualTo(40);
    }

    @Test
    void aDrainFillsNoSmallBrokerWhileLargeOnesHaveRoom() {
        Scene five = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 5, 1), OBJECTS);
        IntStream.range(0, 40).forEach(more -> five.world.await(write(five, 0, CAPACITY_BYTES / 30)));
        five.switchTo(BROKERS);
        List<String> small = five.open(0).placement().holders().stream()
                .map(Placement.Holder::name)
                .limit(2)
                .toList();
        small.forEach(name -> five.cluster.node(name).disk().setCapacity(CAPACITY_BYTES));
        five.runMillis(3000);
        five.world.await(five.clients.commit(new CopyCommand.StartDrain(OBJECTS, BROKERS, 1 << 20)));

        for (int step = 0; step < 300; step++) {
            five.runMillis(100);
            for (String name : small) {
                assertThat(five.cluster.condition(name).figures().get("free_bytes"))
                        .as("the room on a small broker")
                        .isPositive();
            }
        }
        five.until("the drain's end", () -> !five.cluster.state().isInUse(OBJECTS));
        assertThat(five.verify()).isPositive();
    }
}
