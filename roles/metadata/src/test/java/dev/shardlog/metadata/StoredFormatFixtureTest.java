package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Address;
import dev.shardlog.testkit.SimDisk;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The fixture was written by format version 1, and is never written again: clusters hold such files. It has every
 * command and every change, and a snapshot with every part of the state.
 */
final class StoredFormatFixtureTest {
    private static final SegmentId SECOND = new SegmentId(0, 1, 1);
    private static final SegmentId THIRD = new SegmentId(0, 1, 2);
    private static final Placement HERE = new Placement(List.of(new Placement.Holder("b1", 11)));
    private static final Placement THERE = new Placement(List.of(new Placement.Holder("b2", 12)));

    @Test
    @Tag("trap-38")
    void aMemberStartsFromAFileOfVersionOne() throws IOException {
        Rig rig = new Rig(1, 1);
        SimDisk disk = rig.emptyDisk();
        try (InputStream fixture = requireNonNull(getClass().getResourceAsStream("/format-1.metadata.log"))) {
            disk.replace(Store.FILE, fixture.readAllBytes());
        }
        rig.start(0, disk);
        rig.settle();
        ClusterState state = rig.world.await(rig.client().sync());

        assertThat(state.version()).isEqualTo(19);
        assertThat(state.settings()).isEqualTo(Rig.CREATE.settings());
        assertThat(state.order()).isEqualTo(new ClusterState.Order(1, 3));
        assertThat(state.members().values())
                .containsExactly(
                        new Member("w1", Role.WRITER, "a", "", new Address("w1", 1), "http://w1", 5, Liveness.DOWN));
        assertThat(state.shard(0).chain().segments())
                .containsExactly(
                        new Segment(SECOND, "brokers", THERE, 1L << 33, true, new Segment.End(3, 9, 9)),
                        Segment.open(THIRD, "objects", HERE, 2 + (1L << 33)));
        assertThat(state.shards())
                .extracting(Shard::desired)
                .containsExactly("objects", "objects", "brokers", "brokers");
        assertThat(state.shards())
                .extracting(Shard::target)
                .containsExactly("objects", "brokers", "brokers", "brokers");
        assertThat(state.shard(1).chain().epoch()).isEqualTo(2);
        assertThat(state.consumers()).containsOnlyKeys("late");
        assertThat(state.needed(0)).isEqualTo(1L << 33);
        assertThat(state.fences()).containsExactly(9L);
        assertThat(state.values()).containsOnlyKeys("l");
    }
}
