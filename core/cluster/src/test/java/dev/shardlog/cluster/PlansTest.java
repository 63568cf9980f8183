package dev.shardlog.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.OrderCommand.Steer;
import dev.shardlog.cluster.OrderCommand.Steer.Turn;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlansTest {
    private static final Pacing ONE_BY_ONE = new Pacing(0, 1, false, 0, 0, null);
    private static final List<Integer> ALL = IntStream.range(0, 20).boxed().toList();

    private ClusterState state = ClusterState.UNCREATED.apply(new Command.Create(
            new Settings("test", ALL.size(), 0, 0, new TreeMap<>()),
            Stream.of("a", "b", "c")
                    .map(name -> new BackendSpec(name, Role.BROKER))
                    .toList(),
            "a"));

    private void apply(Command command) {
        state = state.apply(new Command.Signed("ann", state.version(), command));
        state = state.apply(new OrderCommand.Clear(state.order().version(), ALL));
    }

    private void order(String to, Pacing pacing, Integer... shards) {
        apply(new OrderCommand.Switch(state.order().version(), to, List.of(shards), pacing));
    }

    private void steer(long order, Turn turn) {
        apply(new Steer(order, state.plan(order).orElseThrow().step(), turn, ""));
    }

    private String targets() {
        return state.shards().stream().limit(4).map(Shard::target).collect(joining());
    }

    @Test
    void aRollbackReturnsEachShardToItsOwnBackendEvenAfterTheOrderWasRepeated() {
        order("c", Pacing.AT_ONCE, 1);
        order("b", ONE_BY_ONE, 0, 1, 2);
        assertThat(targets()).isEqualTo("bcaa");
        order("b", Pacing.AT_ONCE, 0, 1, 2);
        assertThat(targets()).isEqualTo("bbba");

        steer(3, Turn.ROLL_BACK);
        assertThat(targets()).isEqualTo("acaa");
        assertThatThrownBy(() -> apply(new OrderCommand.Switch(3, "b", ALL))).hasMessageContaining("the latest is 4");
    }

    @Test
    void ordersThatMoveNothingLeaveTheLastOnesRollbackAndDoNotPileUp() {
        order("b", Pacing.AT_ONCE, 0, 1, 2);
        steer(1, Turn.ADVANCE);
        order("b", Pacing.AT_ONCE, 0, 1);
        order("a", ONE_BY_ONE, 3);
        assertThat(state.plans()).extracting(Plan::order).containsExactly(1L, 3L);

        steer(3, Turn.ROLL_BACK);
        assertThat(targets()).isEqualTo("bbba");
        steer(1, Turn.ROLL_BACK);
        assertThat(targets()).isEqualTo("aaaa");
    }

    @Test
    void soDoesARepeatOfSuchAnOrder() {
        order("b", Pacing.AT_ONCE, 0, 1, 2);
        steer(1, Turn.ADVANCE);
        order("b", Pacing.AT_ONCE, 0, 1);
        order("b", Pacing.AT_ONCE, 0, 1);

        steer(1, Turn.ROLL_BACK);
        assertThat(targets()).isEqualTo("aaaa");
    }

    @Test
    void aLaterOrderTakesItsShardsAndLeavesThePlanTheRest() {
        order("b", ONE_BY_ONE, 0, 1, 2, 3);
        order("c", Pacing.AT_ONCE, 0, 2);
        assertThat(targets()).isEqualTo("caca");
        steer(1, Turn.ADVANCE);
        assertThat(targets()).isEqualTo("cbca");
        steer(1, Turn.ROLL_BACK);
        assertThat(targets()).isEqualTo("caca");
        assertThat(Wire.decode(Wire.encode(state), ClusterState.class)).isEqualTo(state);
    }

    @Test
    void aLateOrRepeatedCommandChangesNothing() {
        order("b", ONE_BY_ONE, 0, 1, 2, 3);
        apply(new Steer(1, 0, Turn.ADVANCE, ""));
        assertThatThrownBy(() -> apply(new Steer(1, 0, Turn.ADVANCE, ""))).hasMessageContaining("step 1");
        steer(1, Turn.PAUSE);
        steer(1, Turn.RESUME);
        apply(new Steer(1, 2, Turn.RESUME, ""));
        steer(1, Turn.PAUSE);
        assertThatThrownBy(() -> apply(new Steer(1, 2, Turn.RESUME, ""))).hasMessageContaining("step 4");

        assertThat(targets()).isEqualTo("bbaa");
        assertThat(state.history())
                .extracting(HistoryEvent::what)
                .containsExactly("ordered 4 shards to b in 4 waves", "paused", "resumed", "paused");
    }

    @Test
    void plansAndHistoryAreBoundedButAPlainOrderIsNeverRefused() {
        for (int plan = 0; plan < Plans.MAX_UNFINISHED; plan++) {
            order("b", ONE_BY_ONE, 2 * plan, 2 * plan + 1);
        }
        assertThatThrownBy(() -> order("b", ONE_BY_ONE, 18, 19)).hasMessageContaining("8 switches are unfinished");
        for (int round = 0; round < HistoryEvent.KEPT; round++) {
            order(round % 2 == 0 ? "b" : "c", Pacing.AT_ONCE, 19);
        }
        assertThat(state.plans()).hasSize(Plans.MAX_UNFINISHED + 1);
        assertThat(state.history()).hasSize(HistoryEvent.KEPT);
        assertThat(state.history().getLast().order()).isEqualTo(state.order().version());
    }

    @Test
    void aRollbackLeavesWhatAnEarlierOrderHasMoved() {
        order("b", Pacing.AT_ONCE, 0, 1);
        steer(1, Turn.ADVANCE);
        order("b", ONE_BY_ONE, 0, 1, 2, 3);
        assertThat(targets()).isEqualTo("bbba");
        steer(2, Turn.ROLL_BACK);
        assertThat(targets()).isEqualTo("bbaa");
    }

    @Test
    void theRepeatOfAFinishedOrderLeavesItsGuardNothingToUndo() {
        order("b", Pacing.AT_ONCE, 0, 1);
        steer(1, Turn.ADVANCE);
        order("b", new Pacing(1, 0, false, 5000, 100, null), 0, 1);
        assertThat(state.plans()).noneMatch(Plan::isActive);
        steer(2, Turn.ROLL_BACK);
        assertThat(targets()).isEqualTo("aaaa");
    }

    @Test
    void aFinishedOrderThatIsGivenAgainWithShardsLeftToMoveIsANewOne() {
        order("b", ONE_BY_ONE, 0, 1, 2, 3);
        order("b", ONE_BY_ONE, 1, 2, 3);
        IntStream.range(0, 4).forEach(wave -> steer(1, Turn.ADVANCE));
        assertThat(state.plan(1).orElseThrow().phase()).isEqualTo(Plan.Phase.DONE);
        assertThat(targets()).isEqualTo("bbaa");

        order("b", ONE_BY_ONE, 0, 1, 2, 3);
        steer(3, Turn.ADVANCE);
        assertThat(targets()).isEqualTo("bbbb");
        steer(3, Turn.ROLL_BACK);
        assertThat(targets()).isEqualTo("bbaa");
    }

    @Test
    void anOrderIsStillUnderWayAfterAnotherHasHurriedOneOfItsShards() {
        order("b", ONE_BY_ONE, 0, 1, 2, 3);
        order("b", Pacing.AT_ONCE, 3);
        assertThat(new OrderCommand.Switch(2, "b", List.of(0, 1, 2, 3), ONE_BY_ONE).underWay(state))
                .isEqualTo(state.plan(1));
    }

    /** Gives the latest plan the form in which 0.3.0 stored it, with every origin taken from the first order. */
    private void asStoredByAnEarlierRelease() {
        Plan plan = state.plans().getLast();
        NavigableMap<Integer, String> inherited = new TreeMap<>(plan.origins());
        inherited.replaceAll((shard, origin) -> "a");
        Draft draft = new Draft(state, false);
        draft.plans = List.of(new Plan(
                plan.order(),
                plan.to(),
                plan.pacing(),
                inherited,
                plan.waves(),
                plan.released(),
                plan.phase(),
                plan.step(),
                0,
                "",
                false,
                false));
        state = draft.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPlanOfAnEarlierReleaseUndoesOnlyWhatItHasMoved(boolean isRepeated) {
        order("b", Pacing.AT_ONCE, 0, 1);
        steer(1, Turn.ADVANCE);
        order("b", ONE_BY_ONE, 0, 1, 2, 3);
        asStoredByAnEarlierRelease();
        if (isRepeated) {
            order("b", Pacing.AT_ONCE, 0, 1, 2, 3);
        }
        steer(state.order().version(), Turn.ROLL_BACK);
        assertThat(targets()).isEqualTo("bbaa");
        assertThat(state.plans().getLast().wayBack().values()).containsExactly("b", "b", "a", "a");
    }

    @Test
    void aPlanOfAnEarlierReleaseThatMovedNothingIsNotRolledBack() {
        order("b", Pacing.AT_ONCE, 0, 1, 2, 3);
        steer(1, Turn.ADVANCE);
        order("b", Pacing.AT_ONCE, 0, 1);
        asStoredByAnEarlierRelease();
        assertThatThrownBy(() -> steer(2, Turn.ROLL_BACK)).hasMessageContaining("use 'switch'");
    }

    @Test
    void aPlanOfAnEarlierReleaseThatMayHaveHurriedACanarysOrderIsNotRolledBack() {
        order("b", ONE_BY_ONE, 0, 1, 2, 3);
        order("b", Pacing.AT_ONCE, 0, 1, 2, 3);
        asStoredByAnEarlierRelease();
        assertThatThrownBy(() -> steer(2, Turn.ROLL_BACK)).hasMessageContaining("use 'switch'");
    }
}
