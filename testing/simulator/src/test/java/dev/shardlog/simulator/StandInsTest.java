package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.cluster.backends.WitnessFiles;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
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
