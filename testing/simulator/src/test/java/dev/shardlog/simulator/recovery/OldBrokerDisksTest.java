package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.ANY_LOSS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.NO_LOSS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.losing;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.start;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.stopAllBut;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.withShortRetentionAndAConsumer;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.writeAcrossSwitchesAndWait;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.written;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.cluster.backends.KnownEnds;
import dev.shardlog.cluster.client.SeenEnds;
import dev.shardlog.log.Gap;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The metadata is lost, and two brokers return with old copies of their disks. */
@Tag("slow")
final class OldBrokerDisksTest {
    @Test
    void aFallbackThatOnlyTwoRewoundBrokersHadKeepsItsPositions() {
        Scene scene = written(OBJECTS, 0);
        Consumer<StoppedCluster> rewind = copyTwoBrokersAndKillTheThird(scene);
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        StoppedCluster stopped = losing(scene, Role.METADATA);
        rewind.accept(stopped);
        outage.lift();
        stopped.recover(ANY_LOSS);
        start(scene, stopped);
        assertThat(scene.open(0).start()).as("the next position").isGreaterThan(1);
    }

    @Test
    void otherNodesDisksExposeTwoRewoundBrokersWhenNoLossWasAccepted() {
        Scene scene = written(OBJECTS, 0);
        Consumer<StoppedCluster> rewind = copyTwoBrokersAndKillTheThird(scene);
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        scene.runMillis(2000);
        StoppedCluster stopped = losing(scene, Role.METADATA);
        rewind.accept(stopped);
        outage.lift();
        stopped.recover(NO_LOSS);
        stopped.start();
        scene.clients.reconnect();
        scene.runMillis(20_000);
        assertThat(scene.shard(0).chain().isRebuilding()).as("the shard waits").isTrue();

        stopped = stopAllBut(scene);
        assertThat(stopped.recover(ANY_LOSS).losses())
                .singleElement()
                .asString()
                .contains("Shards [0]");
        start(scene, stopped);
        assertThat(scene.open(0).start()).isEqualTo(1 + Gap.AFTER_RECOVERY);
    }

    @Test
    void acceptingALossLeavesNoGapWhileTheMetadataIsWhole() {
        Scene scene = written(BROKERS, 0);
        assertThat(stopAllBut(scene).recover(ANY_LOSS).gap()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOldSegmentThatTwoRewoundBrokersLackDoesNotPassForCleanedUp(boolean acceptsLoss) {
        Scene scene = withShortRetentionAndAConsumer(OBJECTS);
        scene.world.await(scene.clients.commit(SettingsCommand.Configure.archiving(false)));
        Consumer<StoppedCluster> rewind = copyTwoBrokersAndKillTheThird(scene);
        writeAcrossSwitchesAndWait(scene, BROKERS, OBJECTS);
        StoppedCluster stopped = losing(scene, Role.METADATA);
        rewind.accept(stopped);
        stopped.recover(acceptsLoss ? ANY_LOSS : NO_LOSS);
        stopped.start();
        scene.clients.reconnect();
        scene.runMillis(20_000);
        if (!acceptsLoss) {
            assertThat(scene.cluster.condition("writer-1").waitingFor()).contains("positions 1-1", "a consumer");
            stopped = stopAllBut(scene);
            assertThat(stopped.recover(ANY_LOSS).losses()).isNotEmpty();
            start(scene, stopped);
        }
        assertThat(scene.shard(0).chain().head()).as("the head of the log").isZero();
        assertThat(scene.shard(0).chain().gaps()).startsWith(new Gap(1, 2)).hasSize(2);
    }

    @Test
    void aRecoveryThatReportsNoLossLeavesNoGapAheadOfAConsumer() {
        Scene scene = withShortRetentionAndAConsumer(OBJECTS);
        Consumer<StoppedCluster> rewind = copyTwoBrokersAndKillTheThird(scene);
        writeAcrossSwitchesAndWait(scene, BROKERS, OBJECTS);

        StoppedCluster stopped = losing(scene, Role.METADATA);
        rewind.accept(stopped);
        assertThat(stopped.recover(NO_LOSS).losses()).isEmpty();
        stopped.start();
        scene.clients.reconnect();
        scene.runMillis(20_000);
        assertThat(scene.shard(0).chain().gaps())
                .as("gaps ahead of the consumer")
                .isEmpty();
        assertThat(scene.shard(0).chain().head()).isZero();
        assertThat(scene.verify()).isEqualTo(3);
    }

    @Test
    void cleanupWaitsForAConsumersCommitToBeArchivedSoThatARecoveryNeedNot() {
        Scene scene = heldByAConsumer();
        SimBucket.Rule stalled = passAllWhileTheArchiveStalls(scene);
        scene.runMillis(15_000);

        StoppedCluster stopped = losing(scene, Role.METADATA);
        stalled.lift();
        stopped.recover(NO_LOSS);
        start(scene, stopped);

        assertThat(scene.shard(0).chain().head()).isZero();
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    void cleanupDoesNotWaitOutALongOutage() {
        Scene scene = heldByAConsumer();
        passAllWhileTheArchiveStalls(scene);
        scene.runMillis(25_000);
        assertThat(scene.shard(0).chain().head()).isPositive();
    }

    private static Scene heldByAConsumer() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, 0, Duration.ofSeconds(5)), BROKERS);
        scene.world.await(scene.clients.commit(SettingsCommand.Configure.archiving(false)));
        scene.clients.consumer("audit", false);
        writeAcrossSwitchesAndWait(scene, OBJECTS);
        return scene;
    }

    private static SimBucket.Rule passAllWhileTheArchiveStalls(Scene scene) {
        SimBucket.Rule stalled =
                scene.cluster.bucket().refuse(call -> call.key().startsWith(Archive.PREFIX));
        scene.cluster
                .state()
                .consumers()
                .forEach((name, consumer) -> scene.world.await(scene.clients.commit(
                        new ConsumerCommand.Pass(name, consumer.generation(), new TreeMap<>(Map.of(0, 2L))))));
        return stalled;
    }

    @Test
    void theArchiveOfTheLogFillsWhatTwoRewoundBrokersLack() {
        Scene scene = withShortRetentionAndAConsumer(OBJECTS);
        Http http = new Http(scene.cluster, "reader");
        http.await("PUT /_log/settings", "{\"archive\":\"on\"}");
        Consumer<StoppedCluster> rewind = copyTwoBrokersAndKillTheThird(scene);
        writeAcrossSwitchesAndWait(scene, BROKERS, OBJECTS);
        String read = "GET /_log/shards/0/records?from=1";
        JsonNode before = http.await(read, "").at("/records/0");
        assertThat(before.get("backend").asString()).isEqualTo(BROKERS);

        StoppedCluster stopped = losing(scene, Role.METADATA);
        rewind.accept(stopped);
        stopped.recover(ANY_LOSS);
        stopped.start();
        scene.clients.reconnect();
        scene.runMillis(20_000);

        assertThat(scene.shard(0).chain().gaps()).containsExactly(new Gap(3, 3 + Gap.AFTER_RECOVERY));
        JsonNode after = http.await(read, "").at("/records/0");
        for (String part : List.of("position", "timestamp", "id", "doc")) {
            assertThat(after.required(part)).isEqualTo(before.required(part));
        }
    }

    @Test
    void aFallbackKeepsItsPositionsWhenEveryWitnessIsGone() {
        Scene scene = written(OBJECTS, 0);
        Consumer<StoppedCluster> rewind = copyTwoBrokersAndKillTheThird(scene);
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        StoppedCluster stopped = losing(scene, Role.METADATA, Role.COORDINATOR, Role.WRITER, Role.OBJECT_LOG);
        rewind.accept(stopped);
        outage.lift();
        assertThatThrownBy(() -> stopped.recover(NO_LOSS))
                .hasMessageContainingAll("writer-1", "are empty", "--accept-loss");
        stopped.recover(ANY_LOSS);
        start(scene, stopped);
        assertThat(scene.open(0).start()).as("the next position").isGreaterThan(1);
    }

    @Test
    void aNodeRemembersTheEndsThroughAPowerLossAndMendsTheirFile() {
        Scene scene = written(BROKERS, 0);
        SimCluster.Running witness = scene.cluster.attach("witness");
        SimDisk disk = witness.node().disk();
        SeenEnds.keep(witness.node(), witness.metadata(), disk);
        scene.call(0).await();
        scene.runMillis(3000);
        witness.node().kill();
        disk.losePower();
        assertThat(SeenEnds.read(disk).positions()).containsExactly(2L);

        disk.flipBit(SeenEnds.FILE, 5);
        assertThat(SeenEnds.read(disk)).isEqualTo(KnownEnds.NONE);
        SimCluster.Running next = scene.cluster.attach("next");
        SeenEnds.keep(next.node(), next.metadata(), disk);
        scene.call(0).await();
        scene.runMillis(3000);
        assertThat(SeenEnds.read(disk).positions()).containsExactly(3L);
    }

    /** Gives what puts the copies back. */
    private static Consumer<StoppedCluster> copyTwoBrokersAndKillTheThird(Scene scene) {
        scene.cluster.node("broker-3").kill();
        Seen then = scene.cluster.storedBy("broker-1").seen();
        Map<String, SimDisk> old = new TreeMap<>();
        List.of("broker-1", "broker-2")
                .forEach(name -> old.put(name, scene.cluster.node(name).disk().copy()));
        return stopped -> old.forEach((name, disk) -> {
            stopped.replaceDisk(name, disk);
            scene.cluster.rewindSeenVersion(name, then);
        });
    }
}
