package dev.shardlog.cluster.backends;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SpareRoomTest {
    private static Command join(String name, Role role, String backend) {
        return new MemberCommand.Join(
                new Member(name, role, "a", backend, new Address(name, 1), "", 1, Liveness.UP), 0);
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "90, 1", "0, 1"})
    void packsLeaveAnEighthOfABundledStore(long free, int cramped) {
        ClusterState state = ClusterState.UNCREATED
                .apply(new Command.Create(
                        new Settings("test", 1, 0, 1, new TreeMap<>()),
                        List.of(new BackendSpec("brokers", Role.BROKER)),
                        "brokers"))
                .apply(join("service", Role.OBJECT_LOG, "objects"))
                .apply(join("store", Role.OBJECT_STORE, ""));
        Condition store = new Condition(
                "", Map.of(Condition.FREE_BYTES, free, Condition.STORED_BYTES, 300L, Condition.SNAPSHOT_BYTES, 400L));
        assertThat(SpareRoom.crampedStores(state, Map.of("store", store))).hasSize(cramped);
    }
}
