package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.log.Hole;
import dev.shardlog.loglet.SegmentId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The segments of a backend that its last move to another bucket could not bring whole. Each move replaces the list.
 *
 * <pre>
 * | shard: 4 | epoch: 4 | number: 4 | ...
 * </pre>
 */
public final class AcceptedLosses {
    private AcceptedLosses() {}

    public static String keyOf(String backend) {
        return ValueKey.ACCEPTED_LOSSES.text() + backend;
    }

    public static byte[] encode(Set<SegmentId> segments) {
        ByteBuffer ids = ByteBuffer.allocate(3 * Integer.BYTES * segments.size());
        segments.forEach(id -> ids.putInt(id.shard()).putInt(id.epoch()).putInt(id.number()));
        return ids.array();
    }

    /** Whether one of a shard's segments with such a loss ends after the position {@code from}, and no later than {@code to}. */
    public static boolean endBetween(ClusterState state, int shard, long from, long to) {
        return state.shard(shard).chain().segments().reversed().stream()
                .takeWhile(segment -> segment.endPosition().orElse(Long.MAX_VALUE) > from)
                .anyMatch(segment -> segment.endPosition().orElse(Long.MAX_VALUE) <= to
                        && include(state, segment.backend(), segment.storedAs()));
    }

    /** For a recovery's first state, if the operator accepts a loss. Rebuilds then make holes of what the bucket has lost. */
    public static Command inRecoveryOf(ClusterState found) {
        return found.format() < Hole.LEVEL
                ? Command.Put.NOTHING
                : new Command.Put(Map.of(), Map.of(ValueKey.ACCEPTED_RECOVERY.text(), new byte[0]), List.of());
    }

    /** Whether the rebuild of a shard may make holes. */
    public static boolean allowHolesIn(ClusterState state, int shard) {
        return state.format() >= Hole.LEVEL
                && (state.shard(shard).chain().acceptsLoss()
                        || state.versionOf(ValueKey.ACCEPTED_RECOVERY.text())
                                == state.versionOf(ValueKey.RECOVERIES.text()));
    }

    static boolean include(ClusterState state, String backend, SegmentId segment) {
        Stored stored = state.values().get(keyOf(backend));
        ByteBuffer ids = ByteBuffer.wrap(stored == null ? new byte[0] : stored.bytes());
        while (ids.hasRemaining()) {
            if (new SegmentId(ids.getInt(), ids.getInt(), ids.getInt()).equals(segment)) {
                return true;
            }
        }
        return false;
    }
}
