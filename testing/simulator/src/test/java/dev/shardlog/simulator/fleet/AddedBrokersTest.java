package dev.shardlog.simulator.fleet;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.Role;
import dev.shardlog.log.Gap;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Brokers that join while the archive is behind. */
final class AddedBrokersTest {
    private static final SimCluster.Shape SHAPE = new SimCluster.Shape(1, 3, 1, 1, 3, 1, 0, Duration.ofHours(1));
    private static final List<String> FIRST = List.of("broker-1", "broker-2", "broker-3");
    private static final Declarations NO_LOSS = new Declarations(Set.of(), Set.of(), false);

    private static Scene written() {
        Scene scene = new Scene(1, SHAPE, BROKERS);
        scene.call(0).await();
        scene.runMillis(3000);
        return scene;
    }

    private static List<String> addThree(Scene scene) {
        List<String> added =
                Stream.generate(() -> scene.cluster.add(Role.BROKER)).limit(3).toList();
        scene.runMillis(3000);
        return added;
    }

    private static StoppedCluster loseMetadata(SimCluster cluster) {
        StoppedCluster stopped = new StoppedCluster(cluster, cluster.names());
        cluster.names(Role.METADATA).forEach(stopped::wipe);
        return stopped;
    }

    @Test
    void writesThatOnlyNewMembersOfAKnownBackendHadAreNotLostInSilence() {
        Scene scene = written();
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        List<String> added = addThree(scene);
        FIRST.forEach(name -> scene.cluster.node(name).kill());
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        added.forEach(scene.cluster::turnOff);
        StoppedCluster stopped = loseMetadata(scene.cluster);
        outage.lift();

        assertThatThrownBy(() -> stopped.recover(NO_LOSS)).hasMessageContaining("--accept-loss");
        stopped.recover(new Declarations(Set.of(), Set.of(), true));
        stopped.start();
        scene.clients.reconnect();
        assertThat(scene.call(0).await().position()).isEqualTo(1 + Gap.AFTER_RECOVERY);
    }

    @Test
    void brokersThatOnlyOneOlderBrokerKnowsOfWaitForTheArchive() {
        Scene scene = written();
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        scene.cluster.keepOff(FIRST.subList(1, 3));
        List<String> added = addThree(scene);
        CompletableFuture<?> write = scene.call(0).send();
        scene.runMillis(10_000);
        assertThat(write).isNotDone();

        outage.lift();
        scene.world.await(write);
        scene.until(
                "the shard is on the added brokers",
                () -> added.stream().anyMatch(scene.open(0).placement()::names));
    }

    @Test
    void knownBrokersThatRestartDuringAnOutageOfTheBucketTakeWrites() {
        Scene scene = written();
        scene.cluster.bucket().refuse(call -> true);
        FIRST.forEach(scene.cluster::reboot);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
    }

    @Test
    void brokersThatWereArchivedCostNoGap() {
        Scene scene = written();
        addThree(scene);
        FIRST.forEach(name -> scene.cluster.node(name).kill());
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        StoppedCluster stopped = loseMetadata(scene.cluster);
        assertThat(stopped.recover(NO_LOSS).gap()).isFalse();
        stopped.start();
        scene.clients.reconnect();
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    void aRebuildWaitsForTheFirstBrokersEvenIfTheArchiveLacksTheirJoins() {
        World world = new World(1);
        SimCluster cluster = new SimCluster(world, SHAPE, BROKERS);
        cluster.keepOff(FIRST);
        world.runFor(Duration.ofSeconds(3));
        SimBucket.Rule stalled = cluster.bucket().refuse(call -> call.key().startsWith(Archive.PREFIX));
        cluster.keepOff(List.of());
        FIRST.forEach(cluster::reboot);
        world.runUntil(
                Duration.ofMinutes(1),
                "the shard is on the brokers",
                () -> cluster.state().shard(0).settledOn(BROKERS));
        Clients clients = new Clients(cluster);
        world.await(clients.router(world.start("app"))
                .appendNumbered(
                        ProducerId.issue(cluster.node("writer-1")),
                        1,
                        List.of(clients.history().newWrite(1, clients.idIn(0), 0)),
                        Duration.ofMinutes(1)));
        StoppedCluster stopped = loseMetadata(cluster);
        stalled.lift();
        assertThat(stopped.recover(NO_LOSS).gap()).isFalse();

        cluster.keepOff(FIRST);
        stopped.start();
        clients.reconnect();
        world.runFor(Duration.ofSeconds(20));
        cluster.keepOff(List.of());
        FIRST.forEach(cluster::reboot);
        cluster.awaitGreen();
        assertThat(cluster.state().shard(0).chain().open().start())
                .as("the next position")
                .isEqualTo(1);
    }
}
