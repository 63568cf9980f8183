package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.ANY_LOSS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.losing;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.start;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.log.Gap;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A writer is deposed while it cuts to objects, and all that its heir wrote is lost with the metadata. */
class DeposedCutTest {
    @Test
    void anHeirsStartIsArchivedAtOnce() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 1, 0, Duration.ofHours(1)), BROKERS);
        scene.call(0).await();
        scene.runMillis(3000);
        for (int move = 0; move < 3; move++) {
            String from = scene.owner(0);
            String to = from.equals("writer-1") ? "writer-2" : "writer-1";
            scene.world.await(scene.clients.commit(new MemberCommand.Assign(List.of(
                    new MemberCommand.Assign.Move(0, scene.shard(0).chain().epoch(), to)))));
            scene.until(
                    "the takeover",
                    () -> scene.owner(0).equals(to) && scene.shard(0).isOpen());
            long opened = scene.cluster.state().version();
            scene.runMillis(200);
            assertThat(ArchiveState.of(scene.cluster.state()).covers(opened)).isTrue();
        }
    }

    @Test
    void theHeirsNoteKeepsTheDeposedWritersCopyOutOfTheLog() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 1, 0, Duration.ofHours(1)), BROKERS);
        scene.world.await(scene.clients.commit(SettingsCommand.Configure.archiving(false)));
        scene.call(0).await();
        scene.runMillis(3000);
        SimBucket.Rule stalled =
                scene.cluster.bucket().refuse(call -> call.key().startsWith(Archive.PREFIX));

        String deposed = scene.owner(0);
        Wires.Rule link = scene.holdLinksOf(deposed);
        scene.order(OBJECTS);
        scene.until("the cut", () -> link.hits() > 0);
        Wires.Rule unstored = scene.world.wires().drop(scene.between(deposed, "broker", false));
        var _ = scene.call(0).sendTo(deposed);
        scene.runMillis(300);
        scene.cluster.node(deposed).kill();
        scene.order(BROKERS);
        scene.awaitTakeover(0, deposed);
        assertThat(scene.open(0).backend()).isEqualTo(BROKERS);
        assertThat(scene.call(0).await().position()).isEqualTo(1);

        StoppedCluster stopped = losing(scene, Role.METADATA, Role.BROKER);
        stalled.lift();
        unstored.lift();
        link.lift();
        stopped.recover(ANY_LOSS);
        start(scene, stopped);
        assertThat(scene.shard(0).chain().gapAt(1))
                .as("the lost write's position")
                .isNotNull();
        assertThat(scene.open(0).start()).isEqualTo(1 + Gap.AFTER_RECOVERY);
    }
}
