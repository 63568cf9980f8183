package dev.shardlog.gateway.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LayoutViewsTest {
    private static ClusterState joined(ClusterState state, String name) {
        return state.apply(new MemberCommand.Join(
                new Member(name, Role.INDEXER, "", "", new Address(name, 1), "", 1, Liveness.UP), 0));
    }

    @ParameterizedTest
    @CsvSource({
        // shards, replicas, partitions, whether a second indexer will be used
        "4, 0, 0, true",
        "4, 0, 1, true",
        "4, 2, 1, true",
        "4, 1, 0, true",
        "4, 1, 2, true",
        "4, 1, 1, false",
        "1, 1, 0, false"
    })
    void anIndexerThatHasJustJoinedIsAChangeIfItWillBeUsed(int shards, int replicas, int partitions, boolean used) {
        Settings settings =
                new Settings("test", shards, replicas, partitions, 0, new TreeMap<>(Map.of("first", Role.INDEXER)));
        ClusterState state = joined(ClusterState.UNCREATED.apply(new Command.Create(settings, List.of(), "")), "first");
        assertThat(LayoutViews.of(state, Map.of()).change()).isEmpty();

        assertThat(LayoutViews.of(joined(state, "second"), Map.of()).change())
                .isEqualTo(used ? "second has yet to be given a replica" : "");
    }
}
