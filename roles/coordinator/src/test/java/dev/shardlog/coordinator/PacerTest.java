package dev.shardlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PacerTest {
    private static final Pacing GUARDED = new Pacing(0, 0, false, 10_000, 0, 1.0);

    private ClusterState state = ClusterState.UNCREATED.apply(new Command.Create(
            new Settings("test", 2, 0, 0, new TreeMap<>()),
            Stream.of("gone", "sound", "refusing")
                    .map(name -> new BackendSpec(name, Role.OBJECT_LOG))
                    .toList(),
            "gone"));

    private void join(String name, Role role, String backend) {
        state = state.apply(new MemberCommand.Join(
                new Member(name, role, "", backend, new Address(name, 1), "", 1, Liveness.UP), 0));
    }

    private void move(int shard, String to, Pacing pacing) {
        state = state.apply(new OrderCommand.Switch(state.order().version(), to, List.of(shard), pacing));
        state = state.apply(new OrderCommand.Clear(state.order().version(), List.of(shard)));
    }

    private static Condition withP99(long millis) {
        Map<String, Long> figures = new HashMap<>();
        new Traffic(millis == 0 ? 0 : 1, 0, 0, 0, 1000 * millis, 0).report("sound", figures);
        return new Condition("", figures);
    }

    @Test
    void twoHiccupsOfTwoWritersAreNoSlowSpell() {
        join("quiet", Role.WRITER, "");
        join("busy", Role.WRITER, "");
        join("server", Role.OBJECT_LOG, "gone");
        move(0, "sound", new Pacing(0, 0, false, 60_000, 200, null));
        World world = new World(1);
        Pacer pacer = new Pacer(world.start("coordinator"), () -> 0);

        for (int second = 0; second <= 4; second++) {
            var conditions =
                    Map.of("quiet", withP99(second == 0 ? 350 : 0), "busy", withP99(second % 4 == 0 ? 350 : 5));
            assertThat(pacer.plan(state, Optional.of(conditions))).isEmpty();
            world.runFor(Duration.ofSeconds(1));
        }
        world.runFor(Duration.ofSeconds(2));
        assertThat(pacer.plan(state, Optional.of(Map.of("busy", withP99(350))))).isPresent();
    }

    @Test
    void aPlanThatCannotRollBackDoesNotDisarmAnothersGuard() {
        join("writer", Role.WRITER, "");
        join("server", Role.OBJECT_LOG, "gone");
        move(1, "sound", Pacing.AT_ONCE);
        move(0, "refusing", GUARDED);
        move(1, "refusing", GUARDED);
        state = state.apply(new MemberCommand.Dismiss("server"));
        Map<String, Long> figures = new HashMap<>();
        new Traffic(0, 0, 100, 0, 0, 0).report("refusing", figures);

        Pacer pacer = new Pacer(new World(1).start("coordinator"), () -> 0);
        state = state.apply(pacer.plan(state, Optional.of(Map.of("writer", new Condition("", figures))))
                .orElseThrow());

        assertThat(state.plans()).extracting(Plan::phase).containsExactly(Plan.Phase.RUNNING, Plan.Phase.ROLLED_BACK);
        assertThat(state.shard(1).target()).isEqualTo("sound");
        assertThat(pacer.problems())
                .singleElement()
                .asString()
                .contains("order 2", "cannot roll back", "lost its servers");
    }
}
