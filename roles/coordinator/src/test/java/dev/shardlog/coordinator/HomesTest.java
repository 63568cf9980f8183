package dev.shardlog.coordinator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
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
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A partition's shards keep to few writers, so that its indexers poll few. */
class HomesTest {
    private static final int WRITERS = 8;
    private static final int PARTITIONS = 4;
    private static final int SHARDS = 128;

    private final Map<String, Condition> conditions = new TreeMap<>();
    private ClusterState state;

    HomesTest() {
        NavigableMap<String, Role> expected = new TreeMap<>();
        IntStream.range(0, WRITERS).forEach(writer -> expected.put("w" + writer, Role.WRITER));
        IntStream.range(0, PARTITIONS).forEach(indexer -> expected.put("i" + indexer, Role.INDEXER));
        state = ClusterState.UNCREATED.apply(new Command.Create(
                new Settings("test", SHARDS, 1, PARTITIONS, 0, expected),
                List.of(new BackendSpec("brokers", Role.BROKER)),
                "brokers"));
    }

    private void join(String name, long run) {
        conditions.put(name, new Condition("", Map.of(Condition.FIT, 1L)));
        long replaced = run - 1;
        state = state.apply(new MemberCommand.Join(
                new Member(name, Role.WRITER, "", "", new Address(name, 1), "", run, Liveness.UP), replaced));
        state = Balancer.plan(state, conditions, service -> true)
                .map(state::apply)
                .orElse(state);
        assertThat(Balancer.isEven(state)).isTrue();
    }

    private void assertEachPartitionHasTwoWriters() {
        assertThat(state.layout().partitions())
                .hasSize(PARTITIONS)
                .allSatisfy(partition -> assertThat(partition.shards().stream()
                                .map(shard -> state.shard(shard).owner())
                                .distinct())
                        .hasSize(2));
        assertThat(state.shards().stream()
                        .collect(groupingBy(Shard::owner, counting()))
                        .values())
                .containsOnly((long) SHARDS / WRITERS);
    }

    @Test
    void inWhateverOrderTheWritersOfANewClusterJoin() {
        IntStream.of(3, 0, 7, 5, 1, 6, 2, 4).forEach(writer -> join("w" + writer, 1));

        assertEachPartitionHasTwoWriters();
    }

    @Test
    void aWriterThatComesBackGetsItsOwnShards() {
        // Another stays down, so the shards are not all dealt out anew.
        IntStream.range(0, WRITERS).forEach(writer -> join("w" + writer, 1));
        state = state.apply(new MemberCommand.Judge("w2", 1, Liveness.DOWN));
        state = state.apply(new MemberCommand.Judge("w5", 1, Liveness.DOWN));

        join("w2", 2);
        assertThat(state.shards().subList(32, 48)).extracting(Shard::owner).containsOnly("w2");
        assertThat(state.shards().subList(0, 16)).extracting(Shard::owner).containsOnly("w0");
    }
}
