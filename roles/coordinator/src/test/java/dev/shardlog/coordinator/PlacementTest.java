package dev.shardlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.Shard;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private static final int SHARDS = 64;

    private final Map<String, Condition> conditions = new TreeMap<>();
    private final Map<Integer, Long> tails = new TreeMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private Heat heat = new Heat();
    private ClusterState state = ClusterState.UNCREATED.apply(new Command.Create(
            new Settings("test", SHARDS, 0, 0, new TreeMap<>()),
            List.of(new BackendSpec("brokers", Role.BROKER)),
            "brokers"));
    private long nowNs;

    @BeforeEach
    void spreadOverEightWriters() {
        for (int writer = 0; writer < 8; writer++) {
            String name = "w" + writer;
            conditions.put(name, new Condition("", Map.of(Condition.FIT, 1L)));
            state = state.apply(new MemberCommand.Join(
                    new Member(name, Role.WRITER, "", "", new Address(name, 1), "", 1, Liveness.UP), 0));
        }
        run(1, shard -> 0);
    }

    @Test
    void hotShardsPartAndTheirNeighboursMakeRoom() {
        List<Integer> hot = shardsOf("w0").subList(0, 3);
        run(2, shard -> hot.contains(shard) ? 20_000 : 1_000);
        assertThat(hot)
                .allSatisfy(shard ->
                        assertThat(shardsOf(state.shard(shard).owner())).containsExactly(shard));
        assertThat(Balancer.isEven(state)).isTrue();
    }

    @Test
    void noiseBurstsAndANewCoordinatorMoveNothing() {
        IntToDoubleFunction noisy = shard -> (shard == 5 ? 8_000 : 1_000) * random.nextDouble(0.7, 1.3);
        assertThat(run(2, noisy)).isPositive();
        assertThat(run(200, noisy)).isZero();
        assertThat(run(1, shard -> shard == 9 ? 50_000 : noisy.applyAsDouble(shard)))
                .isZero();
        heat = new Heat();
        assertThat(run(20, noisy)).isZero();
    }

    @Test
    void aShardCoolsOnlyAfterAMinute() {
        run(2, shard -> shard == 5 ? 8_000 : 1_000);
        assertThat(run(11, shard -> 1_000)).isZero();
        run(1, shard -> 1_000);
        assertThat(shardsOf(state.shard(5).owner())).hasSize(8);
    }

    @Test
    void onAQuietClusterNoShardIsHot() {
        assertThat(run(5, shard -> shard == 5 ? 900 : 1)).isZero();
    }

    /** Returns how many shards moved. */
    private int run(int periods, IntToDoubleFunction writesPerS) {
        int before = epochs();
        for (int period = 0; period < periods; period++) {
            for (int shard = 0; shard < SHARDS; shard++) {
                tails.merge(
                        shard, (long) (writesPerS.applyAsDouble(shard) * (double) Heat.PERIOD.toSeconds()), Long::sum);
            }
            nowNs += Heat.PERIOD.toNanos();
            heat.measure(new TreeMap<>(tails), SHARDS, nowNs);
            state = heat.plan(state).map(state::apply).orElse(state);
            state = Balancer.plan(state, conditions, service -> true)
                    .map(state::apply)
                    .orElse(state);
        }
        return epochs() - before;
    }

    private int epochs() {
        return state.shards().stream().mapToInt(shard -> shard.chain().epoch()).sum();
    }

    private List<Integer> shardsOf(String writer) {
        return state.shards().stream()
                .filter(shard -> shard.owner().equals(writer))
                .map(Shard::number)
                .toList();
    }
}
