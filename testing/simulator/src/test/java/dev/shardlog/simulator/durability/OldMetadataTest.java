package dev.shardlog.simulator.durability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimConsumer;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bad disk, where the other members' answers cannot make up for it. */
@Tag("slow")
final class OldMetadataTest {
    private static final String FIRST = "metadata-1";

    private static Scene withMembers(int count) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, count, 1, 2, 3, 1), BROKERS);
        scene.call(0).await();
        return scene;
    }

    private static void moveOn(Scene scene) {
        scene.switchTo(OBJECTS);
        scene.call(0).await();
        scene.runMillis(1500);
    }

    private static void assertWaits(Scene scene, String reason) {
        scene.runMillis(10_000);
        assertThat(scene.cluster.condition(FIRST).waitingFor()).contains(reason);
    }

    private static List<String> others(Scene scene) {
        return scene.cluster.names(Role.BROKER, Role.COORDINATOR, Role.OBJECT_LOG, Role.WRITER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoneMemberWithAnOldDiskWaitsForItsLatest(boolean allRestart) {
        Scene scene = withMembers(1);
        SimDisk latest = scene.cluster.node(FIRST).disk();
        SimDisk old = latest.copy();
        moveOn(scene);

        scene.cluster.node(FIRST).kill();
        if (allRestart) {
            others(scene).forEach(name -> scene.cluster.node(name).kill());
        }
        scene.cluster.forgetSeenVersion(FIRST);
        scene.cluster.start(FIRST, old);
        if (allRestart) {
            assertWaits(scene, "broker-1, broker-2, ");
            others(scene).forEach(scene.cluster::reboot);
        }
        assertWaits(scene, "a newer disk");

        scene.cluster.node(FIRST).kill();
        scene.cluster.start(FIRST, latest);
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    void nodesThatStoppedWhenALoneMembersDiskWasCopiedDoNotVouchForIt() {
        Scene scene = withMembers(1);
        SimDisk old = scene.cluster.node(FIRST).disk().copy();
        List<String> stale = List.of("broker-1", "broker-2", "broker-3", "writer-2");
        scene.switchTo(OBJECTS);
        scene.cluster.names().forEach(name -> scene.cluster.node(name).kill());
        stale.forEach(scene.cluster::forgetSeenVersion);
        scene.runMillis(100);
        scene.cluster.forgetSeenVersion(FIRST);
        scene.cluster.start(FIRST, old);
        stale.forEach(scene.cluster::reboot);

        assertWaits(scene, "coordinator-1, object-log-1, writer-1 to confirm");
        scene.cluster.reboot("writer-1");
        assertWaits(scene, "a newer disk");
    }

    @Test
    void aLoneMemberGoesOnOnceANodeThatStoppedWithItIsDeclaredLost() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 4, 1, 1, Duration.ofHours(1)), BROKERS);
        scene.cluster.names().forEach(name -> scene.cluster.node(name).kill());
        scene.runMillis(100); // A call that was on its way would count as the broker's word.
        scene.cluster.names().stream().filter(name -> !name.equals("broker-4")).forEach(scene.cluster::reboot);
        assertWaits(scene, "broker-4 to confirm");

        new Http(scene.cluster, "client").await("POST /_cluster/nodes/broker-4/_declare_lost", "");
        ClusterState stored =
                scene.world.await(scene.cluster.attach("reader").metadata().sync());
        assertThat(stored.members().get("broker-4").liveness()).isEqualTo(Liveness.LOST);
        assertThat(scene.call(0).await().position()).isZero();
    }

    /** Stops every member. Starting them gives two their old disks, and the third has lagged for as long. */
    private static Runnable twoOldDisksAndALaggard(Scene scene) {
        List<String> pair = List.of(FIRST, "metadata-2");
        List<SimDisk> old = pair.stream()
                .map(name -> scene.cluster.node(name).disk().copy())
                .toList();
        scene.cluster.node("metadata-3").kill();
        scene.runMillis(3000);
        moveOn(scene);
        scene.cluster
                .names(Role.METADATA)
                .forEach(name -> scene.cluster.node(name).kill());
        scene.cluster.names(Role.METADATA).forEach(scene.cluster::forgetSeenVersion);
        return () -> {
            pair.forEach(name -> scene.cluster.start(name, old.get(pair.indexOf(name))));
            scene.cluster.reboot("metadata-3");
        };
    }

    @Test
    void aWitnessThatKnowsNothingDoesNotOutrunThoseThatRun() {
        Scene scene = withMembers(3);
        Runnable startMembers = twoOldDisksAndALaggard(scene);
        scene.cluster.forgetSeenVersion("broker-1");
        scene.cluster.reboot("broker-1");
        List<String> knowing =
                others(scene).stream().filter(name -> !name.equals("broker-1")).toList();
        Wires.Rule slow = scene.world.wires().hold(message -> knowing.contains(message.from()));
        startMembers.run();
        scene.runMillis(600);
        slow.lift();

        assertWaits(scene, "a newer disk");
    }

    @Test
    void twoOldDisksAndALaggardWaitForAWitness() {
        Scene scene = withMembers(3);
        Runnable startMembers = twoOldDisksAndALaggard(scene);
        others(scene).forEach(name -> scene.cluster.node(name).kill());
        startMembers.run();

        assertWaits(scene, "to confirm that no later metadata has been seen");
        others(scene).forEach(scene.cluster::reboot);
        assertWaits(scene, "a newer disk");
    }

    @Test
    void aNodeWhoseListNamesOneMemberIsHeardByAll() {
        Scene scene = withMembers(3);
        scene.cluster.node("broker-1").kill();
        scene.cluster.node("metadata-3").kill();
        scene.cluster.relistMembers(List.of("metadata-3"), 1);
        SimNode restarted = scene.world.start("restarted");
        MetadataClient client = new MetadataClient(restarted, restarted.network(), List.of(World.addressOf(FIRST)));
        client.testifyAs("broker-1", Seen.NOTHING);

        scene.until("the store answers", () -> client.state().isCreated());
    }

    @Test
    void fiveMembersDoNotBecomeThreeThatLackCommands() {
        Scene scene = withMembers(5);
        scene.cluster.node(FIRST).kill();
        scene.cluster.node("metadata-2").kill();
        scene.runMillis(3000);
        moveOn(scene);
        scene.cluster
                .names(Role.METADATA)
                .forEach(name -> scene.cluster.node(name).kill());
        scene.cluster.start("metadata-3", new SimDisk(scene.world.random()));

        scene.cluster.relistMembers(List.of("metadata-4", "metadata-5"), 0);
        assertWaits(scene, "a newer disk");
    }

    @Test
    void aMemberIsNotReplacedBesideAnOldDiskAndALaggard() {
        Scene scene = withMembers(3);
        SimDisk old = scene.cluster.node(FIRST).disk().copy();
        scene.cluster.node("metadata-2").kill();
        scene.runMillis(3000);
        moveOn(scene);
        scene.cluster.names().forEach(name -> scene.cluster.node(name).kill());
        scene.cluster.names(Role.METADATA).forEach(scene.cluster::forgetSeenVersion);
        scene.cluster.start(FIRST, old);

        scene.cluster.relistMembers(List.of("metadata-3"), 1);
        assertWaits(scene, "to confirm that no later metadata has been seen, or an operator's word");
        others(scene).forEach(scene.cluster::reboot);
        assertWaits(scene, "a newer disk");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeOfMembersWaitsForANodeThatStoppedWithThem(boolean returns) {
        Scene scene = withMembers(3);
        scene.cluster.node("broker-1").kill();
        scene.cluster.node("metadata-3").kill();
        scene.cluster.relistMembers(List.of("metadata-3"), 1);
        assertWaits(scene, "broker-1 to confirm");

        if (returns) {
            scene.cluster.reboot("broker-1");
        } else {
            scene.world.await(scene.cluster
                    .process("writer-1")
                    .metadata()
                    .declareLost(scene.cluster.node("metadata-3").address()));
        }
        scene.switchTo(OBJECTS);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
    }

    @Test
    void anOperatorCanGoOnFromOldMetadataWhoseOpenSegmentHasBeenPacked() {
        assertGoesOnFromAnOpenSegmentOnObjects(false);
    }

    @Test
    void anOperatorCanGoOnFromOldMetadataWhoseOpenSegmentHasBeenCleanedUp() {
        assertGoesOnFromAnOpenSegmentOnObjects(true);
    }

    private static void assertGoesOnFromAnOpenSegmentOnObjects(boolean cleanedUp) {
        World world = new World(1);
        SimCluster cluster =
                new SimCluster(world, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 0, Duration.ofHours(1)), OBJECTS);
        cluster.awaitGreen();
        Clients clients = new Clients(cluster);
        SteadyWrites writes = new SteadyWrites(cluster, clients, Duration.ofMillis(100));
        world.runFor(Duration.ofSeconds(1));
        writes.finish();
        SimDisk old = cluster.node(FIRST).disk().copy();
        world.await(clients.order(BROKERS, clients.allShards()));
        world.runFor(Duration.ofSeconds(30));

        if (cleanedUp) {
            cluster.bucket().keys("log/packs/").forEach(cluster.bucket()::lose);
        }
        cluster.node("operator").kill();
        StoppedCluster.goOnFrom(cluster, old);
        world.runFor(Duration.ofSeconds(20));
        assertThat(cluster.condition("writer-1").waitingFor()).isEmpty();

        Map<Integer, Long> tails = new Clients(cluster).finish();
        assertThat(tails.get(0)).as("the writes of the packed segment").isEqualTo(10);
    }

    @Test
    void aPackOfTheLostHistoryIsNotReadInPlaceOfANewOne() {
        assertReadsEachWriteAtItsPosition(OBJECTS, 2);
    }

    @Test
    void blocksOfTheLostHistoryOnBrokersDoNotFollowNewOnes() {
        assertReadsEachWriteAtItsPosition(BROKERS, 6);
    }

    /** Both histories take the same steps, so their segments would get the same ids if no epoch were skipped. The new one writes for 3 s. */
    private static void assertReadsEachWriteAtItsPosition(String backend, int lostSeconds) {
        World world = new World(2);
        SimCluster cluster =
                new SimCluster(world, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 0, Duration.ofHours(1)), BROKERS);
        cluster.awaitGreen();
        SimDisk old = cluster.node(FIRST).disk().copy();
        cluster.reboot("writer-1");
        world.runFor(Duration.ofSeconds(3));
        Clients clients = new Clients(cluster);
        writeAndLeave(cluster, clients, backend, lostSeconds);

        StoppedCluster.goOnFrom(cluster, old);
        clients.reconnect();
        world.runFor(Duration.ofSeconds(10));
        writeAndLeave(cluster, clients, backend, 3);
        cluster.reboot("writer-1");
        cluster.reboot("object-log-1");
        world.runFor(Duration.ofSeconds(3));

        Map<Integer, Long> tails = clients.finish();
        SimConsumer checker = clients.consumer("checker", true);
        checker.follow();
        world.runUntil(Duration.ofMinutes(1), "everything is read", () -> checker.hasReached(tails));
        clients.history().checkComplete(tails);
    }

    private static void writeAndLeave(SimCluster cluster, Clients clients, String backend, int seconds) {
        World world = cluster.world();
        world.await(clients.order(backend, clients.allShards()));
        world.runFor(Duration.ofSeconds(3));
        SteadyWrites writes = new SteadyWrites(cluster, clients, Duration.ofMillis(100));
        world.runFor(Duration.ofSeconds(seconds));
        writes.finish();
        writes.kill();
        world.await(clients.order(BROKERS, clients.allShards()));
        world.runFor(Duration.ofSeconds(30));
    }

    /** A lone member waits for every node on its list, so only one that was added since can come late. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void aWitnessThatTheOldDiskDoesNotListStopsALoneMemberHoweverFarItHasGone(int commands) {
        World world = new World(1);
        SimCluster cluster = new SimCluster(world, new SimCluster.Shape(1, 1, 1, 2, 3, 1), BROKERS);
        cluster.awaitGreen();
        SimDisk old = cluster.node(FIRST).disk().copy();
        List<String> early = cluster.names(Role.BROKER, Role.COORDINATOR, Role.OBJECT_LOG, Role.WRITER);
        String late = cluster.add(Role.WRITER);
        cluster.awaitGreen();
        world.runFor(Duration.ofSeconds(2));
        cluster.names().forEach(name -> cluster.node(name).kill());
        // Heartbeats that are on their way would testify too, and so would the archive.
        world.runFor(Duration.ofSeconds(1));
        cluster.bucket().refuse(call -> true);
        early.forEach(cluster::forgetSeenVersion);
        cluster.forgetSeenVersion(FIRST);
        cluster.start(FIRST, old);
        early.forEach(cluster::reboot);
        world.runFor(Duration.ofSeconds(5));
        for (int n = 0; n < commands; n++) {
            world.await(cluster.process("coordinator-1").metadata().commit(Command.Put.NOTHING));
        }

        cluster.reboot(late);
        world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.condition(FIRST).waitingFor()).contains("a newer disk", late);
    }
}
