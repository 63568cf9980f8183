package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Address;
import dev.shardlog.testkit.SimDisk;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The fixtures are files of format version 1, and clusters hold such files, so a released one is never written again.
 * Both come from {@link #HISTORY}: one has it as commands, and the other as a snapshot.
 */
final class StoredFormatFixtureTest {
    private static final long FAR = 1L << 33;
    /** Enough further commands to make the member take a snapshot. */
    private static final int PADDING = 200;

    private static final SegmentId FIRST = new SegmentId(0, 1, 0);
    private static final SegmentId SECOND = new SegmentId(0, 1, 1);
    private static final SegmentId THIRD = new SegmentId(0, 1, 2);
    private static final SegmentId COPY = Chain.copyId(0, 1);
    private static final Placement HERE = new Placement(List.of(new Placement.Holder("b1", 11)));
    private static final Placement THERE = new Placement(List.of(new Placement.Holder("b2", 12)));

    private static final List<Command> HISTORY = List.of(
            new MemberCommand.Join(member("w1", Role.WRITER, ""), 0),
            new MemberCommand.Join(member("b1", Role.BROKER, "east"), 0),
            new MemberCommand.Join(member("b2", Role.BROKER, "west"), 0),
            new ConsumerCommand.Subscribe("late"),
            new ConsumerCommand.Subscribe("gone"),
            new ConsumerCommand.Unsubscribe("gone", 6),
            link(null, 0, Segment.open(FIRST, "brokers", HERE, 0)),
            link(FIRST, FAR + 1, Segment.open(SECOND, "west", HERE, FAR)),
            link(SECOND, 3, Segment.open(THIRD, "objects", HERE, FAR + 2)),
            new ChainCommand.Extend(List.of(), List.of(THIRD)),
            new ConsumerCommand.Pass("late", 5, Map.of(0, FAR)),
            new ChainCommand.Trim(List.of(THIRD), 0),
            new CopyCommand.StartDrain("west", "east", 100),
            new CopyCommand.BeginCopy(COPY),
            new CopyCommand.AdoptCopy(SECOND, COPY, new Destination("east", HERE)),
            new ChainCommand.Relocate(COPY, HERE, THERE),
            new CopyCommand.EndDrain("west", new BackendSpec.Drain("east", 100, 14)),
            new CopyCommand.StartDrain("east", "objects", 200),
            new MemberCommand.Dismiss("b2"),
            new OrderCommand.Switch(0, "objects", List.of(0, 1)),
            new OrderCommand.Clear(1, List.of(0)),
            new OrderCommand.Exclude("brokers", true),
            new MemberCommand.Assign(List.of(new MemberCommand.Assign.Move(1, 1, "w1"))),
            new MemberCommand.Replicate(2, List.of(), List.of("i1")),
            new MemberCommand.Judge("w1", 5, Liveness.DOWN),
            new MemberCommand.Fence(9),
            new Command.Put(Map.of("k", 0L), Map.of("k", new byte[] {1}), List.of()),
            new Command.Put(Map.of(), Map.of("l", new byte[] {2}), List.of("k")));

    private static Member member(String name, Role role, String backend) {
        return new Member(name, role, "a", backend, new Address(name, 1), "http://" + name, 5, Liveness.UP);
    }

    private static Command link(SegmentId last, long length, Segment next) {
        return new ChainCommand.Extend(List.of(new Link(last, new Segment.End(length, 9, 9), next)), List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"commands", "snapshot"})
    @Tag("trap-38")
    void aMemberStartsFromAFileOfVersionOne(String kind) throws IOException {
        Rig rig = new Rig(1, 1);
        SimDisk disk = rig.emptyDisk();
        try (InputStream fixture = requireNonNull(getClass().getResourceAsStream("/format-1." + kind + ".log"))) {
            disk.replace(MemberStore.FILE, fixture.readAllBytes());
        }
        rig.start(0, disk);
        rig.testifyAs("b1", "b2", "w1");
        rig.settle();
        ClusterState state = rig.world.await(rig.client().sync());

        assertThat(state.version()).isEqualTo(1 + HISTORY.size() + (kind.equals("snapshot") ? PADDING : 0));
        assertThat(state.settings())
                .usingRecursiveComparison()
                .ignoringFields("expected")
                .isEqualTo(Rig.CREATE.settings());
        assertThat(state.settings().expected()).isEqualTo(Map.of("w1", Role.WRITER, "b1", Role.BROKER));
        assertThat(state.order()).isEqualTo(new ClusterState.Order(1));
        assertThat(state.members().values())
                .containsExactly(
                        member("b1", Role.BROKER, "east"),
                        member("b2", Role.BROKER, "west"),
                        member("w1", Role.WRITER, "").with(5, Liveness.DOWN));
        assertThat(state.isLeaving("b2")).isTrue();
        assertThat(state.backends().values())
                .containsExactly(
                        new BackendSpec("brokers", Role.BROKER, true, null),
                        new BackendSpec("east", Role.BROKER, true, new BackendSpec.Drain("objects", 200, 19)),
                        new BackendSpec("objects", Role.OBJECT_LOG, false, null),
                        new BackendSpec("west", Role.BROKER, true, null));
        assertThat(state.shard(0).chain())
                .isEqualTo(new Chain(
                        1,
                        3,
                        List.of(
                                new Segment(SECOND, COPY, "east", THERE, FAR, true, new Segment.End(3, 9, 9)),
                                new Segment(THIRD, null, "objects", HERE, FAR + 2, true, null))));
        assertThat(state.shards())
                .extracting(Shard::desired)
                .containsExactly("objects", "objects", "brokers", "brokers");
        assertThat(state.shards())
                .extracting(Shard::target)
                .containsExactly("objects", "brokers", "brokers", "brokers");
        assertThat(state.shard(1).chain().epoch()).isEqualTo(2);
        assertThat(state.layout().replicasOf(2)).containsExactly("i1");
        assertThat(state.consumers()).containsOnlyKeys("late", "i1");
        assertThat(state.needed(0)).isEqualTo(FAR);
        assertThat(state.fences()).containsExactly(9L);
        assertThat(state.values()).containsOnlyKeys("l");
    }
}
