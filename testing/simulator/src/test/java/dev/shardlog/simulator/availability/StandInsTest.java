package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.DiskWitness;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.cluster.backends.WitnessFiles;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who witnesses writes while the metadata members cannot. Writers, coordinators and object logs may start on new disks. */
class StandInsTest {
    private final Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 2, 2, 3, 2, 2, Duration.ofHours(1)), BROKERS);
    private final SimCluster cluster = scene.cluster;
    private final ProducerId producer = ProducerId.issue(scene.app);
    private int sequence;

    @ParameterizedTest
    @CsvSource({
        "metadata.*, 2",
        "metadata-[12], 2",
        "metadata-[12]|indexer-1, 2",
        "metadata.*|indexer-1, 1",
        "metadata.*|indexer.*, 0"
    })
    void lastingDisksNoteEveryWriteWhileAnyAnswer(String dead, int lasting) {
        writeAndFindLastingNotes();
        cluster.names().stream()
                .filter(name -> name.matches(dead))
                .forEach(name -> cluster.node(name).kill());

        for (int write = 0; write < 20; write++) {
            assertThat(writeAndFindLastingNotes()).hasSizeGreaterThanOrEqualTo(lasting);
        }
    }

    @Test
    void lastingDisksThatAnswerAgainAreWaitedForAgain() {
        writeAndFindLastingNotes();
        cluster.names(Role.METADATA).forEach(name -> cluster.node(name).kill());
        Wires.Rule silence = scene.world
                .wires()
                .drop(message -> message.request() instanceof Witness.Note
                        && message.to().startsWith("indexer"));
        assertThat(writeAndFindLastingNotes()).isEmpty();

        silence.lift();
        for (int write = 0; write < 20; write++) {
            scene.runMillis(100);
            writeAndFindLastingNotes();
        }
        assertThat(writeAndFindLastingNotes()).containsExactly("indexer-1", "indexer-2");
    }

    @Test
    void writesGoOnWhenAWitnessAnswersAnEarlierRoundAndThenFallsSilent() {
        writeAndFindLastingNotes();
        Wires wires = scene.world.wires();
        Wires.Rule late = wires.hold(message ->
                message.request() instanceof Witness.Note && message.from().equals("metadata-3"));
        writeAndFindLastingNotes();
        scene.runMillis(10);
        assertThat(late.hits()).isPositive();
        Wires.Rule silence = wires.drop(message -> message.request() instanceof Witness.Note
                && !message.answer()
                && message.to().matches("(metadata|indexer).*"));
        var next = scene.new Call(producer, ++sequence, 0).send();
        scene.runMillis(50);
        assertThat(silence.hits()).isPositive();
        late.lift();
        scene.runMillis(700);

        assertThat(next).isCompleted();
        assertThat(scene.world.await(next).position()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "metadata.*, indexer.*, 2",
        "metadata-[12]|indexer-1, metadata-3|indexer-2, 2",
        "metadata.*|indexer-1, indexer-2, 1",
        "metadata.*|indexer.*, coordinator.*|object-log.*|writer.*, 3",
        "metadata.*|indexer.*, store.*, 2"
    })
    void storesThatMayHoldAWriteTakeNoOtherWitnessesPlace(String dead, String wanted, int count) {
        Map<String, SimDisk> disks = new TreeMap<>();
        cluster.names()
                .forEach(name ->
                        disks.put(name, cluster.witnessFolder(cluster.node(name).disk())));
        List.of("store-1", "store-2", "store-3").forEach(name -> disks.put(name, joinAsStore(name)));
        scene.runMillis(1000);
        writeAndFindLastingNotes();
        scene.world
                .wires()
                .setExtraDelay(message -> Duration.ofMillis(
                        message.request() instanceof Witness.Note
                                        && message.to().matches(wanted)
                                ? 60
                                : 0));
        cluster.names().stream()
                .filter(name -> name.matches(dead))
                .forEach(name -> cluster.node(name).kill());

        for (int write = 0; write < 20; write++) {
            long position = scene.new Call(producer, ++sequence, 0).await().position();
            assertThat(disks.entrySet())
                    .filteredOn(disk -> disk.getKey().matches(wanted)
                            && WitnessFiles.positionsOn(disk.getValue()).of(0) > position)
                    .hasSizeGreaterThanOrEqualTo(count);
        }
    }

    /** Of a bundled store, only its part as a witness is simulated. */
    private SimDisk joinAsStore(String name) {
        SimCluster.Running process = cluster.attach(name);
        SimNode node = process.node();
        Member self = new Member(name, Role.OBJECT_STORE, name, "", cluster.addressOf(name), "", 0, Liveness.UP);
        var _ = new DiskWitness(node, node.network(), name, node.disk());
        var _ = new Membership(node, process.metadata(), self);
        return node.disk();
    }

    private List<String> writeAndFindLastingNotes() {
        long position = scene.new Call(producer, ++sequence, 0).await().position();
        return cluster.names(Role.METADATA, Role.INDEXER).stream()
                .filter(name -> endNotedBy(name) > position)
                .toList();
    }

    private long endNotedBy(String name) {
        return WitnessFiles.positionsOn(cluster.witnessFolder(cluster.node(name).disk()))
                .of(0);
    }
}
