package dev.shardlog.simulator.availability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Member;
import dev.shardlog.runtime.Timings;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.testkit.Cpu;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Quick suspicion must not turn a cluster that is only busy, or far apart, into one that fails over. */
@Tag("slow")
class BusyClusterTest {
    private static final SimCluster.Shape SHAPE = new SimCluster.Shape(6, 3, 1, 3, 3, 2);
    private static final int MINUTES = Integer.getInteger("simulator.busyMinutes", 5);
    private static final double BUSY = 0.9;

    /** The mean of the bursts in which other work holds a loop, as a collector or a large request does. */
    private static final long BURST_NS = Duration.ofMillis(15).toNanos();

    private final World world = new World(1);

    @ParameterizedTest
    @ValueSource(strings = {SimCluster.BROKERS, SimCluster.OBJECTS})
    void aLongTimeAtNinetyPercentCpuMovesNoShard(String backend) {
        SimCluster cluster = start(backend);
        Clients clients = new Clients(cluster);
        SteadyWrites writes = new SteadyWrites(cluster, clients, Duration.ofMillis(100));
        List<SimNode> nodes = cluster.names().stream().map(cluster::node).toList();
        for (SimNode node : nodes) {
            node.cpu().setCosts(Cpu.Costs.TYPICAL.times(5));
            keepBusy(node.cpu(), world.nowNs());
        }
        Duration period = Duration.ofMinutes(MINUTES);

        assertStaysPut(cluster, period);
        assertThat(nodes)
                .allSatisfy(node -> assertThat((double) node.cpu().busyNs() / period.toNanos())
                        .isBetween(0.88, 0.95));
        writes.finish();
    }

    @Test
    void aSlowNetworkMovesNoShardOnceTheTimingsAreScaled() {
        world.setTimings(new Timings(10));
        world.wires().setExtraDelay(message -> Duration.ofMillis(world.random().nextInt(100, 300)));
        SimCluster cluster = start(SimCluster.BROKERS);
        SteadyWrites writes = new SteadyWrites(cluster, new Clients(cluster), Duration.ofMillis(500));

        assertStaysPut(cluster, Duration.ofMinutes(2));
        writes.finish();
    }

    private SimCluster start(String backend) {
        world.wires().skipEncoding();
        SimCluster cluster = new SimCluster(world, SHAPE, backend, 3);
        cluster.awaitGreen();
        world.runFor(Duration.ofSeconds(60));
        return cluster;
    }

    /** Fills the loop with bursts of other work, as far as its own leaves it below the share. */
    private void keepBusy(Cpu cpu, long sinceNs) {
        long burstNs = (long) (BURST_NS * world.random().nextExponential());
        if (cpu.busyNs() < BUSY * (world.nowNs() - sinceNs)) {
            cpu.occupy(burstNs);
        }
        world.after(Duration.ofNanos(burstNs + 1_000_000), () -> keepBusy(cpu, sinceNs));
    }

    private void assertStaysPut(SimCluster cluster, Duration period) {
        Map<Integer, Integer> epochs = new HashMap<>();
        Set<String> events = new TreeSet<>();
        String leader = cluster.leader();
        cluster.watch(state -> {
            state.members().values().stream()
                    .filter(member -> !member.up())
                    .map(Member::name)
                    .forEach(name -> events.add(name + " was judged down"));
            state.shards().forEach(shard -> {
                int epoch = shard.chain().epoch();
                if (epochs.computeIfAbsent(shard.number(), first -> epoch) != epoch) {
                    events.add("shard " + shard.number() + " was taken over");
                }
                if (!shard.hasArrived()) {
                    events.add("shard " + shard.number() + " left its backend");
                }
            });
        });
        world.runFor(period);
        assertThat(events).isEmpty();
        assertThat(cluster.leader()).isEqualTo(leader);
    }
}
