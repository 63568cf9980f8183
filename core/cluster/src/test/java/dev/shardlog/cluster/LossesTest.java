package dev.shardlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.status.Losses;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Address;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A segment may still name a broker that has left the cluster. */
final class LossesTest {
    private static final long ABSENT = 0;
    private static final long RUN = 1;

    private ClusterState state = ClusterState.UNCREATED.apply(new Command.Create(
            new Settings("test", 1, 2, 0, new TreeMap<>()),
            List.of(new BackendSpec("brokers", Role.BROKER)),
            "brokers"));

    LossesTest() {
        join("w1", Role.WRITER, "");
        List.of("b1", "b2", "b3", "b4", "b5", "b6").forEach(name -> join(name, Role.BROKER, "brokers"));
    }

    private void join(String name, Role role, String backend) {
        state = state.apply(new MemberCommand.Join(
                new Member(name, role, "a", backend, new Address(name, 1), "", RUN, Liveness.UP), 0));
    }

    private void link(long at, Holder... holders) {
        Segment last = state.shard(0).chain().open();
        SegmentId id = new SegmentId(0, state.shard(0).chain().epoch(), (int) at);
        Link link = new Link(
                last == null ? null : last.id(),
                new Segment.End(last == null ? 0 : last.offsetOf(at), 0, 0),
                Segment.open(id, "brokers", new Placement(List.of(holders)), at));
        state = state.apply(new ChainCommand.Extend(List.of(link), List.of(id)));
    }

    private void lose(String name) {
        state = state.apply(new MemberCommand.Judge(name, RUN, Liveness.LOST));
    }

    private void remove(String name) {
        state = state.apply(new MemberCommand.Dismiss(name)).apply(new MemberCommand.LetGo(name));
        assertThat(state.hasLeft(name)).isTrue();
    }

    @Test
    void anAbsentThirdThatHasLeftIsNotTakenForASurvivor() {
        remove("b3");
        link(0, new Holder("b1", RUN), new Holder("b2", RUN), new Holder("b3", ABSENT));
        link(7, new Holder("b4", RUN), new Holder("b5", RUN), new Holder("b6", RUN));
        lose("b1");
        assertThat(Losses.of(state)).isEmpty();
        lose("b2");
        assertThat(Losses.of(state)).containsExactly("positions 0-6 of shard 0 are gone: they were only on b1, b2, b3");
    }

    @Test
    void anAbsentThirdThatHasLeftPutsNoTailInDoubt() {
        remove("b3");
        link(0, new Holder("b1", RUN), new Holder("b2", RUN), new Holder("b3", ABSENT));
        lose("b1");
        assertThat(Losses.isTailInDoubt(state, 0)).isFalse();
        assertThat(Losses.of(state)).isEmpty();
        lose("b2");
        assertThat(Losses.isTailInDoubt(state, 0)).isTrue();
        assertThat(Losses.of(state))
                .containsExactly("every write of shard 0 from position 0 on is gone: it was only on b1, b2");
    }

    @Test
    void losingAnAnnouncedSegmentsBrokersCountsAsALossOfWrites() {
        link(0, new Holder("b1", RUN), new Holder("b2", RUN), new Holder("b3", RUN));
        join("w2", Role.WRITER, "");
        lose("w1");
        Placement holders = new Placement(List.of(new Holder("b4", RUN), new Holder("b5", RUN), new Holder("b6", RUN)));
        state = state.apply(new ChainCommand.Announce(
                List.of(Segment.announcement(0, state.shard(0).chain().epoch(), new Destination("brokers", holders)))));
        lose("b4");
        assertThat(Losses.of(state)).isEmpty();
        lose("b5");
        assertThat(Losses.of(state))
                .singleElement()
                .asString()
                .startsWith("any write of shard 0 from position 0 on that had reached only b4, b5 is gone");
        lose("b6");
        assertThat(Losses.of(state))
                .containsExactly(
                        "any write of shard 0 since its last takeover began is gone: it was only on b4, b5, b6");
    }
}
