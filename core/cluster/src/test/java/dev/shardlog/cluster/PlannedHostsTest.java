package dev.shardlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PlannedHostsTest {
    private static ClusterState join(ClusterState state, String name) {
        return state.apply(new MemberCommand.Join(
                new Member(name, Role.COORDINATOR, "", "", new Address(name, 1), "", 1, Liveness.UP), 0));
    }

    @Test
    void thePlanDoesNotReturnWithANodeThatHasYetToJoin() {
        Settings settings =
                new Settings("c", 0, 0, 1000, new TreeMap<>(Map.of("a", Role.COORDINATOR, "b", Role.COORDINATOR)));
        ClusterState state = join(
                ClusterState.UNCREATED.apply(
                        new Command.Create(settings, List.of(), "", new TreeMap<>(), new TreeMap<>(), 2)),
                "a");
        assertThat(PlannedHosts.of(state)).isEqualTo(2);

        ClusterState recovered = new TimelineJump(
                        join(state, "b"), 1, 1, Set.of(), Map.of("c", Role.COORDINATOR), Set.of())
                .firstState();
        assertThat(PlannedHosts.of(recovered)).isZero();
    }
}
