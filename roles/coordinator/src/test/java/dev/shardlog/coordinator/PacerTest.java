package dev.shardlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Evidence;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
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
    private static final Pacing GUARDED = new Pacing(0, 0, false, 100_000, 0, 1.0);
    private static final Evidence.Writes REFUSED = new Evidence.Writes(0, 100, 0, 0, 1_000_000);
    private static final Evidence.Writes LOGGED = new Evidence.Writes(100, 0, 0, 5000, 0);

    private final World world = new World(1);
    private final Pacer pacer = new Pacer(world.start("coordinator"), () -> 0);
    private int second;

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

    /** One period of a writer, whose trials of the source take {@code trialMillis}. */
    private Condition said(String target, Evidence.Writes writes, long trialMillis) {
        Map<String, Long> figures = new HashMap<>();
        new Evidence(state.order().version(), second, writes, Evidence.Doubt.NONE).report(target, figures);
        state.backends().keySet().forEach(source -> Evidence.reportTrial(source, 1000 * trialMillis, figures));
        return new Condition("", figures);
    }

    private Condition withP99(long millis) {
        return said("sound", new Evidence.Writes(millis == 0 ? 0 : 1, 0, 0, 1000 * millis, 1000 * millis), 5);
    }

    /** Shows the pacer one period's reports, as often as a coordinator would. */
    private Optional<Command> show(Map<String, Condition> conditions) {
        Optional<Command> command = Optional.empty();
        for (int look = 0; look < 10 && command.isEmpty(); look++) {
            command = pacer.plan(state, Optional.of(conditions));
            world.runFor(Duration.ofMillis(100));
        }
        second++;
        return command;
    }

    private void switchOneWriter() {
        join("writer", Role.WRITER, "");
        join("server", Role.OBJECT_LOG, "gone");
        move(0, "refusing", GUARDED);
    }

    @Test
    void twoHiccupsOfTwoWritersAreNoSlowSpell() {
        join("quiet", Role.WRITER, "");
        join("busy", Role.WRITER, "");
        join("server", Role.OBJECT_LOG, "gone");
        move(0, "sound", new Pacing(0, 0, false, 60_000, 200, null));

        while (second <= 4) {
            assertThat(show(Map.of(
                            "quiet", withP99(second == 0 ? 350 : 0), "busy", withP99(second % 4 == 0 ? 350 : 5))))
                    .isEmpty();
        }
        assertThat(show(Map.of("busy", withP99(0)))).isEmpty();
        assertThat(show(Map.of("busy", withP99(350)))).isEmpty();
        assertThat(show(Map.of("busy", withP99(350)))).isPresent();
    }

    @Test
    void aPausedWritersLastReportCountsOnce() {
        switchOneWriter();
        Map<String, Condition> stale = Map.of("writer", said("refusing", REFUSED, 5));
        while (second < 8) {
            assertThat(show(stale)).isEmpty();
        }
    }

    @Test
    void refusalsInEveryOtherSecondAddUp() {
        switchOneWriter();
        while (second < 6) {
            assertThat(show(Map.of("writer", said("refusing", second % 2 == 0 ? REFUSED : LOGGED, 5))))
                    .isEmpty();
        }
        assertThat(show(Map.of("writer", said("refusing", REFUSED, 5)))).isPresent();
    }

    @Test
    void stallsThatAreFarApartDoNotAddUp() {
        switchOneWriter();
        while (second < 60) {
            assertThat(show(Map.of("writer", said("refusing", second % 15 < 3 ? REFUSED : LOGGED, 5))))
                    .isEmpty();
        }
    }

    @Test
    void theGuardWaitsAndSaysSoWhileTheSourceDoesAsBadly() {
        switchOneWriter();
        while (second < 20) {
            assertThat(show(Map.of("writer", said("refusing", REFUSED, 900)))).isEmpty();
        }
        assertThat(pacer.problems()).singleElement().asString().contains("order 1", "gone are slow or fail too");

        while (second < 23) {
            assertThat(show(Map.of("writer", said("refusing", REFUSED, 5)))).isEmpty();
        }
        assertThat(show(Map.of("writer", said("refusing", REFUSED, 5)))).isPresent();
    }

    @Test
    void aPlanThatCannotRollBackDoesNotDisarmAnothersGuard() {
        join("writer", Role.WRITER, "");
        join("server", Role.OBJECT_LOG, "gone");
        move(1, "sound", Pacing.AT_ONCE);
        move(0, "refusing", GUARDED);
        move(1, "refusing", GUARDED);
        state = state.apply(new MemberCommand.Dismiss("server"));

        while (second < 3) {
            assertThat(show(Map.of("writer", said("refusing", REFUSED, 5)))).isEmpty();
        }
        state = state.apply(show(Map.of("writer", said("refusing", REFUSED, 5))).orElseThrow());

        assertThat(state.plans()).extracting(Plan::phase).containsExactly(Plan.Phase.RUNNING, Plan.Phase.ROLLED_BACK);
        assertThat(state.shard(1).target()).isEqualTo("sound");
        assertThat(pacer.problems())
                .singleElement()
                .asString()
                .contains("order 2", "cannot roll back", "lost its servers");
    }
}
