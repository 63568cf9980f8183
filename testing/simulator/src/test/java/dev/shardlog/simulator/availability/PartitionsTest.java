package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.NetworkPartition;
import dev.shardlog.simulator.PartitionTrial;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether writes go on under a partition, and how long they wait when one comes in mid-switch and ends. Times are simulated. */
@Tag("slow")
@Tag("longest")
class PartitionsTest {
    private static final int SEEDS = Integer.getInteger("simulator.partitionSeeds", 6);

    private record Waits(long cutMillis, boolean switched, long healedMillis, boolean keptLeader) {}

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aLeaderThatIsCutOffFromTheWritersCostsUnderASecond(String to) {
        check(to, cluster -> NetworkPartition.of(List.of(cluster.leader()), cluster.names(Role.WRITER), true));
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aZoneWithoutTheLeaderCostsUnderASecond(String to) {
        check(to, cluster -> zoneOf(cluster, follower(cluster)));
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void theLeadersZoneCostsNoMore(String to) {
        check(to, cluster -> zoneOf(cluster, cluster.leader()));
    }

    @Test
    void shardsTakeWritesWhileAnyOnePartitionStands() {
        List<PartitionTrial.Summary> runs = LongStream.range(0, 200)
                .parallel()
                .mapToObj(PartitionTrial::run)
                .toList();
        assertThat(runs).filteredOn(run -> run.live() > 0).hasSizeGreaterThan(150);
    }

    private static String follower(SimCluster cluster) {
        return cluster.names(Role.METADATA).stream()
                .filter(member -> !member.equals(cluster.leader()))
                .findFirst()
                .orElseThrow();
    }

    private static NetworkPartition zoneOf(SimCluster cluster, String node) {
        List<String> all = new ArrayList<>(cluster.names());
        all.addAll(List.of(SteadyWrites.PRODUCER, NetworkPartition.BUCKET));
        return NetworkPartition.of(cluster.zone(node), all, true);
    }

    private static void check(String to, Function<SimCluster, NetworkPartition> fault) {
        List<Waits> runs = LongStream.range(0, SEEDS)
                .mapToObj(seed -> run(seed, to, fault))
                .toList();
        assertThat(runs).allSatisfy(waits -> {
            assertThat(waits.cutMillis()).isLessThan(1000);
            assertThat(waits.switched())
                    .as("the switch ends while the partition stands")
                    .isTrue();
            assertThat(waits.healedMillis()).isLessThan(300);
            assertThat(waits.keptLeader()).as("no election on its return").isTrue();
        });
    }

    private static Waits run(long seed, String to, Function<SimCluster, NetworkPartition> fault) {
        World world = new World(seed);
        world.wires().skipEncoding();
        SimCluster cluster = new SimCluster(
                world, new SimCluster.Shape(12, 3, 2, 3, 3, 3), to.equals(BROKERS) ? OBJECTS : BROKERS, 3);
        cluster.awaitGreen();
        Clients clients = new Clients(cluster);
        SteadyWrites writes = new SteadyWrites(cluster, clients, Duration.ofMillis(50));
        world.runFor(Duration.ofSeconds(6));
        world.await(clients.order(to, clients.allShards()));
        world.runFor(Duration.ofMillis(world.random().nextInt(400)));

        Runnable heal = fault.apply(cluster).impose(cluster);
        writes.forgetWaits();
        world.runFor(Duration.ofSeconds(8));
        Duration cut = writes.longestWait(clients.allShards());
        boolean switched = cluster.state().shards().stream().allMatch(Shard::hasArrived);
        String leader = cluster.leader();

        heal.run();
        writes.forgetWaits();
        world.runFor(Duration.ofSeconds(3));
        world.runUntil(
                Duration.ofMinutes(1),
                "every writer to have shards",
                () -> cluster.state().shards().stream()
                                .map(Shard::owner)
                                .distinct()
                                .count()
                        == 3);
        world.runFor(Duration.ofSeconds(3));
        return new Waits(
                cut.toMillis(),
                switched,
                writes.longestWait(clients.allShards()).toMillis(),
                leader.equals(cluster.leader()));
    }
}
