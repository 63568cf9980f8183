package dev.shardlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Removals of the roles that the simulated cluster lacks, or cannot do without. */
class DeparturesTest {
    private ClusterState state = ClusterState.UNCREATED.apply(new Command.Create(
            new Settings("test", 1, 2, 0, new TreeMap<>(Map.of("a", Role.INDEXER, "b", Role.INDEXER))),
            List.of(new BackendSpec("brokers", Role.BROKER)),
            "brokers"));

    private void join(Role role, String... names) {
        for (String name : names) {
            state = state.apply(new MemberCommand.Join(
                    new Member(name, role, "", "", new Address(name, 1), "", 1, Liveness.UP), 0));
        }
    }

    private void dismiss(String... names) {
        List.of(names).forEach(name -> state = state.apply(new MemberCommand.Dismiss(name)));
    }

    private void judge(String name, Liveness liveness) {
        state = state.apply(new MemberCommand.Judge(name, 1, liveness));
    }

    /** Takes every step that the coordinator would while these indexers, and no others, have caught up. */
    private List<String> replicasWhenCaughtUp(String... indexers) {
        Map<String, Condition> conditions = new HashMap<>();
        Set.of(indexers)
                .forEach(name -> conditions.put(
                        name,
                        new Condition(
                                "",
                                Map.of(),
                                List.of(),
                                List.of(),
                                List.of(new Condition.Copy(0, true, true, 0, 0, 0, 0)))));
        for (int step = 0; step < 10; step++) {
            state = new ReplicaMover(() -> 0)
                    .plan(state, conditions)
                    .map(state::apply)
                    .orElse(state);
            state = Departures.plan(state).map(state::apply).orElse(state);
        }
        return state.layout().partitionOf(0).holders();
    }

    @Test
    void aFleetOfIndexersLeavesWhenAllItsSuccessorsHaveCaughtUp() {
        join(Role.INDEXER, "a", "b", "c", "d");
        dismiss("a", "b");
        assertThat(replicasWhenCaughtUp("a", "b", "d")).containsExactly("a", "b", "c", "d");
        assertThat(Departures.progress(state)).containsExactly("a to hand over 1 shards", "b to hand over 1 shards");

        assertThat(replicasWhenCaughtUp("a", "b", "c", "d")).containsExactly("c", "d");
        assertThat(state.members(Role.INDEXER)).extracting(Member::name).containsExactly("c", "d");
    }

    @Test
    void theOnlyReplicaThatRunsDoesNotLeave() {
        join(Role.INDEXER, "a", "b");
        judge("a", Liveness.DOWN);
        dismiss("b");
        assertThat(replicasWhenCaughtUp("b")).containsExactly("a", "b");

        judge("a", Liveness.UP);
        assertThat(replicasWhenCaughtUp("a", "b")).containsExactly("a");
    }

    @Test
    void deadIndexersHoldUpNoRemoval() {
        join(Role.INDEXER, "a", "b", "c");
        judge("a", Liveness.DOWN);
        judge("b", Liveness.DOWN);
        dismiss("a", "b");
        assertThat(replicasWhenCaughtUp("c")).containsExactly("c");
    }

    @Test
    void theOnlyCoordinatorThatRunsDoesNotLeave() {
        join(Role.COORDINATOR, "old", "new");
        judge("new", Liveness.DOWN);
        dismiss("old");
        assertThat(Departures.plan(state)).isEmpty();

        judge("new", Liveness.UP);
        assertThat(state.apply(Departures.plan(state).orElseThrow()).hasLeft("old"))
                .isTrue();
    }

    @Test
    void aDrainsCopyOnABrokerThatHasLeftMeanwhileIsNotAdopted() {
        join(Role.BROKER, "old");
        Command adopt = new CopyCommand.AdoptCopy(
                new SegmentId(0, 1, 0),
                Chain.copyId(0, 0),
                new Destination("brokers", new Placement(List.of(new Placement.Holder("old", 1)))));
        dismiss("old");
        assertThat(state.apply(adopt).shard(0).chain().copies()).isOne();

        state = state.apply(Departures.plan(state).orElseThrow());
        assertThatThrownBy(() -> state.apply(adopt)).hasMessageContaining("has left since the copy was begun");
    }

    @Test
    void anObjectLogServiceStaysWhileAnAnnouncedSegmentIsOnIt() {
        join(Role.WRITER, "w1", "w2");
        join(Role.OBJECT_LOG, "old", "new");
        Placement onNew = new Placement(List.of(new Placement.Holder("new", 1)));
        Placement onOld = new Placement(List.of(new Placement.Holder("old", 1)));
        Link first =
                new Link(null, new Segment.End(0, 0, 0), Segment.open(new SegmentId(0, 1, 0), "objects", onNew, 0));
        state = state.apply(new ChainCommand.Extend(List.of(first), List.of()))
                .apply(new MemberCommand.Assign(List.of(new MemberCommand.Assign.Move(0, 1, "w2"))))
                .apply(new ChainCommand.Announce(
                        List.of(Segment.announcement(0, 2, new Destination("objects", onOld)))));
        dismiss("old");
        assertThat(Departures.progress(state)).containsExactly("old to hand over 1 shards");
        assertThat(Departures.plan(state)).isEmpty();
    }

    @Test
    void oneOfThreeMetadataMembersCannotLeaveEvenIfItIsDown() {
        join(Role.METADATA, "m1", "m2", "m3");
        judge("m3", Liveness.DOWN);
        assertThatThrownBy(() -> dismiss("m3")).hasMessageContaining("needs 3 members");
    }
}
