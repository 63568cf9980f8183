package dev.shardlog.simulator.durability;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Chain;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of three members return with old disks beside one that lagged, and elect a leader before any node that knows better starts. */
final class LaterHistoryTest {
    private static final List<String> EARLY = List.of("metadata-1", "metadata-2", "metadata-3", "coordinator-1");
    private static final List<String> LOG_NODES = List.of("broker-1", "broker-2", "broker-3", "writer-1");

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(1, 3, 1, 1, 3, 1), SimCluster.BROKERS);
    private final Map<String, SimDisk> oldDisks = new HashMap<>();
    private final Map<String, SimDisk> rightDisks = new HashMap<>();
    private final Map<String, Seen> oldVersions = new HashMap<>();
    private long acknowledged;

    @BeforeEach
    void copyTheDisksAndWriteOn() {
        cluster.awaitGreen();
        cluster.node("metadata-3").kill();
        runSeconds(3);
        cluster.names()
                .forEach(name -> oldDisks.put(name, cluster.node(name).disk().copy()));
        cluster.names()
                .forEach(name ->
                        oldVersions.put(name, cluster.process(name).metadata().seen()));
        cluster.reboot("writer-1");
        runSeconds(3);
        SteadyWrites writes = new SteadyWrites(cluster, new Clients(cluster), Duration.ofMillis(100));
        runSeconds(1);
        writes.finish();
        writes.kill();
        runSeconds(1);
        acknowledged = figure("released_writes");
        assertThat(acknowledged).isPositive();
        cluster.node("operator").kill();
        stopAll();
        cluster.names()
                .forEach(name -> rightDisks.put(name, cluster.node(name).disk().copy()));
        startOld(EARLY);
        runSeconds(5);
        assertThat(cluster.condition("metadata-1").waitingFor()).isEmpty();
    }

    private void runSeconds(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    private void stopAll() {
        cluster.names().forEach(name -> cluster.node(name).kill());
    }

    private void startOld(List<String> names) {
        for (String name : names) {
            cluster.rewindSeenVersion(name, requireNonNull(oldVersions.get(name)));
            cluster.start(name, requireNonNull(oldDisks.get(name)));
        }
    }

    private long figure(String name) {
        return cluster.condition("writer-1").figures().getOrDefault(name, 0L);
    }

    private ClusterState stateOf(String node) {
        return cluster.process(node).metadata().state();
    }

    private void assertStoppedBy(String witness) {
        runSeconds(5);
        for (String member : cluster.names(Role.METADATA)) {
            assertThat(cluster.condition(member).waitingFor()).contains("a newer disk", witness);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aNodeThatStartsLateStopsOldMembersHoweverFarTheyHaveGone(int commands) {
        for (int n = 0; n < commands; n++) {
            world.await(cluster.process("coordinator-1").metadata().commit(Command.Put.NOTHING));
        }
        cluster.reboot("broker-1");

        assertStoppedBy("broker-1");
        assertThat(stateOf("broker-1").isCreated()).isFalse();
    }

    @Test
    void oldMembersStayStoppedAfterARestartWithoutTheNodeThatStoppedThem() {
        cluster.reboot("broker-1");
        assertStoppedBy("broker-1");
        stopAll();
        EARLY.forEach(cluster::forgetSeenVersion);
        EARLY.forEach(cluster::reboot);

        assertStoppedBy("broker-1");
    }

    @Test
    void brokersThatCannotReachThemHelpNoTakeover() {
        world.wires()
                .drop(message ->
                        message.from().startsWith("broker") && message.to().startsWith("metadata"));
        cluster.names(Role.BROKER).forEach(cluster::reboot);
        startOld(List.of("writer-1", "object-log-1"));
        runSeconds(10);

        assertThat(stateOf("writer-1").shard(0).isOpen()).isFalse();
    }

    @Test
    void aWriterOfTheOldHistoryLosesItsShards() {
        long service = stateOf("coordinator-1").members().get("object-log-1").incarnation();
        world.await(cluster.process("coordinator-1")
                .metadata()
                .commit(new MemberCommand.Judge("object-log-1", service, Liveness.LOST)));
        startOld(LOG_NODES);
        runSeconds(5);
        assertThat(figure("shards")).isOne();
        cluster.reboot("object-log-1");

        assertStoppedBy("object-log-1");
        assertThat(figure("shards")).isZero();
    }

    @Test
    void theRightDisksOutrankTheMemberThatRanOnTheOldHistory() {
        LOG_NODES.forEach(cluster::reboot);
        assertStoppedBy("");
        stopAll();
        List<String> restored = List.of("metadata-1", "metadata-2");
        restored.forEach(name -> cluster.start(name, requireNonNull(rightDisks.get(name))));
        cluster.names().stream().filter(name -> !restored.contains(name)).forEach(cluster::reboot);
        runSeconds(10);

        Shard shard = stateOf("metadata-3").shard(0);
        assertThat(shard.isOpen()).isTrue();
        assertThat(requireNonNull(shard.chain().open()).start()).isEqualTo(acknowledged);
    }

    /** The only node that knows better is down, and so is the way to the bucket. */
    @Test
    void noShardOpensWhenEveryRunningNodeIsAsOldAsTheMetadata() {
        Chain old = stateOf("coordinator-1").shard(0).chain();
        startOld(LOG_NODES);
        runSeconds(10);

        assertThat(stateOf("writer-1").shard(0).chain())
                .as("the shard has opened short")
                .isEqualTo(old);
        assertThat(figure("shards")).isZero();
    }
}
