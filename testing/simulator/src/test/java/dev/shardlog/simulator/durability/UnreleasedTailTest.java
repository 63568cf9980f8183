package dev.shardlog.simulator.durability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.log.Segment;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.Rot;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The block at position 1 is damaged in its only remaining copy. Only the witnesses can tell whether it was released. */
class UnreleasedTailTest {
    private final Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 1, 0, Duration.ofHours(1)), BROKERS);
    private final SimCluster cluster = scene.cluster;
    private SimDisk old;
    private Wires.Rule missed;

    @BeforeEach
    void writeOnce() {
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(OBJECTS, true)));
        scene.runMillis(6000);
        scene.call(0).await();
        scene.runMillis(1000);
        old = cluster.node("broker-2").disk().copy();
        missed = scene.world.wires().drop(scene.between(scene.owner(0), "broker-3", false));
    }

    private void loseTheBlockAndRestart(List<String> names) {
        Segment open = scene.open(0);
        names.forEach(name -> cluster.node(name).kill());
        missed.lift();
        Rot.destroy(cluster.node("broker-1").disk(), open.id(), open.offsetOf(1));
        names.forEach(name -> cluster.start(
                name, name.equals("broker-2") ? old : cluster.node(name).disk()));
    }

    private void sendToOneBroker() {
        Wires.Rule second = scene.world.wires().drop(scene.between(scene.owner(0), "broker-2", false));
        scene.app.detach(scene.call(0).sendTo(scene.owner(0)));
        scene.runMillis(50);
        cluster.node(scene.owner(0)).kill();
        second.lift();
    }

    private void assertWaits() {
        scene.runMillis(15_000);
        assertThat(scene.shard(0).isOpen()).as("the shard has opened short").isFalse();
        assertThat(cluster.condition(scene.owner(0)).waitingFor()).contains("broker-1 had it");
    }

    @Test
    @KnownBug(id = "hang-10", failsWith = "whether the shard opens")
    void aBlockThatWasNeverReleasedDoesNotHoldATakeover() {
        sendToOneBroker();
        loseTheBlockAndRestart(cluster.names());
        scene.runMillis(15_000);
        assertThat(scene.shard(0).isOpen()).as("whether the shard opens").isTrue();
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    void anUnreadableObjectWhoseWriteWasReleasedHoldsIt() {
        assertOpensUnlessReleased(true);
    }

    @Test
    @KnownBug(id = "hang-10", failsWith = "whether the shard opens")
    void anUnreadableObjectWhoseWriteWasNeverReleasedDoesNotHoldIt() {
        assertOpensUnlessReleased(false);
    }

    private void assertOpensUnlessReleased(boolean isReleased) {
        missed.lift();
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(OBJECTS, false)));
        scene.switchTo(OBJECTS);
        scene.runMillis(2000);
        scene.world.wires().drop(message -> message.request() instanceof StoredTails.Vouch);
        if (!isReleased) {
            missed = scene.world.wires().drop(scene.between(scene.owner(0), "object-log", true));
        }
        Map<String, byte[]> objects = cluster.bucket().objects();
        Set<String> before = Set.copyOf(objects.keySet());
        Predicate<String> isNew = key -> key.contains("/o-") && !before.contains(key);
        var sent = scene.call(0).sendTo(scene.owner(0));
        scene.until(
                "the upload",
                () -> isReleased ? sent.isDone() : objects.keySet().stream().anyMatch(isNew));
        cluster.names().forEach(name -> cluster.node(name).kill());
        missed.lift();
        scene.runMillis(1000);
        objects.replaceAll((key, bytes) -> isNew.test(key) ? new byte[bytes.length] : bytes);
        cluster.names().forEach(cluster::reboot);

        scene.runMillis(15_000);
        assertThat(scene.shard(0).isOpen()).as("whether the shard opens").isEqualTo(!isReleased);
    }

    @Test
    @KnownBug(id = "hang-10", failsWith = "whether the shard opens")
    void aShardsVeryFirstBlockDoesNotHoldItEither() {
        Scene unused = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 1, 0, Duration.ofHours(1)), BROKERS);
        unused.runMillis(6000);
        List<Wires.Rule> cuts = Stream.of("broker-2", "broker-3")
                .map(broker -> unused.world.wires().drop(unused.between(unused.owner(0), broker, false)))
                .toList();
        unused.app.detach(unused.call(0).sendTo(unused.owner(0)));
        unused.runMillis(50);
        Segment open = unused.open(0);
        unused.cluster.names().forEach(name -> unused.cluster.node(name).kill());
        cuts.forEach(Wires.Rule::lift);
        Rot.destroy(unused.cluster.node("broker-1").disk(), open.id(), open.offsetOf(0));
        unused.cluster.names().forEach(unused.cluster::reboot);
        unused.runMillis(15_000);
        assertThat(unused.shard(0).isOpen()).as("whether the shard opens").isTrue();
    }

    @Test
    void aWitnessThatIsNotHeardHoldsIt() {
        sendToOneBroker();
        scene.world
                .wires()
                .drop(message ->
                        message.request() instanceof Witness.Ask && message.to().equals("coordinator-1"));
        loseTheBlockAndRestart(cluster.names());
        assertWaits();
    }

    @Test
    void witnessesWithOnlyOlderNotesProveNothing() {
        String writer = scene.owner(0);
        cluster.names().stream()
                .filter(name -> !name.equals(writer) && !name.startsWith("broker"))
                .forEach(name -> cluster.node(name).kill());
        var sent = scene.call(0).sendTo(writer);
        scene.until("the release", sent::isDone);
        cluster.node(writer).kill();
        scene.runMillis(1000);
        SimDisk notes = cluster.witnessFolder(cluster.node(writer).disk());
        notes.list().forEach(notes::loseFile);
        loseTheBlockAndRestart(cluster.names());
        assertWaits();
    }

    @Test
    void aBlockThatWasReleasedHoldsIt() {
        scene.call(0).await();
        loseTheBlockAndRestart(cluster.names());
        assertWaits();
    }

    @Test
    void witnessesWithNoNoteAtAllProveNothing() {
        scene.call(0).await();
        cluster.names().forEach(name -> cluster.node(name).kill());
        for (String name : cluster.names()) {
            SimDisk notes = cluster.witnessFolder(cluster.node(name).disk());
            notes.list().forEach(notes::loseFile);
        }
        loseTheBlockAndRestart(cluster.names());
        assertWaits();
    }

    @Test
    void aDeposedWriterThatCouldStillReleaseItHoldsIt() {
        String writer = scene.owner(0);
        scene.app.detach(scene.call(0).sendTo(writer));
        scene.world.wires().hold(scene.between(writer, "broker", true));
        scene.runMillis(50);
        scene.world
                .wires()
                .drop(message -> message.from().equals(writer)
                        && !(message.answer() && message.to().startsWith("writer")));
        scene.world
                .wires()
                .drop(message -> message.to().equals(writer) && message.from().startsWith("metadata"));
        loseTheBlockAndRestart(cluster.names(Role.BROKER));
        assertWaits();
    }
}
