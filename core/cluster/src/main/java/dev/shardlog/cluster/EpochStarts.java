package dev.shardlog.cluster;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Where shards' logs went on after each takeover. A witness needs that to judge its notes, however long it was away. So while one is
 * down, this keeps what cleanup takes from the chains.
 *
 * <pre>
 * | shard: 4 | epoch: 4 | start: 8 | ...     oldest first
 * </pre>
 */
public final class EpochStarts {
    private static final String KEY = ValueKey.EPOCH_STARTS.text();
    private static final int ENTRY_BYTES = 16;
    private static final int MAX_BYTES = 4096 * ENTRY_BYTES;

    private EpochStarts() {}

    /** The first position that a later owner than this one has given, as far back as is known. Empty until one has linked. */
    public static OptionalLong after(ClusterState state, int shard, int epoch) {
        Chain chain = state.shard(shard).chain();
        Segment first = chain.firstAfter(epoch);
        if (first == null) {
            return OptionalLong.empty();
        }
        long start = first.start();
        ByteBuffer kept = ByteBuffer.wrap(bytesOf(state.values().get(KEY)));
        for (int at = 0; start <= chain.head() && at < kept.limit(); at += ENTRY_BYTES) {
            if (kept.getInt(at) == shard && kept.getInt(at + Integer.BYTES) > epoch) {
                start = Math.min(start, kept.getLong(at + 2 * Integer.BYTES));
            }
        }
        return OptionalLong.of(start);
    }

    /** Call it after a trim of the shard. */
    static void keepTrimmed(Draft draft, int shard) {
        List<Segment> before = draft.before.shard(shard).chain().segments();
        int dropped =
                before.size() - draft.shards().get(shard).chain().segments().size();
        for (int at = 1; at <= dropped; at++) {
            Segment next = before.get(at);
            if (next.id().epoch() > before.get(at - 1).id().epoch() && isAWitnessAway(draft.before)) {
                add(draft, next);
            }
        }
    }

    private static boolean isAWitnessAway(ClusterState state) {
        return state.members().values().stream()
                .anyMatch(node -> node.role() != Role.BROKER && !node.up() && !state.hasLeft(node.name()));
    }

    private static void add(Draft draft, Segment first) {
        byte[] earlier = bytesOf(draft.values().get(KEY));
        int keptBytes = Math.min(earlier.length, MAX_BYTES - ENTRY_BYTES);
        byte[] all = ByteBuffer.allocate(keptBytes + ENTRY_BYTES)
                .put(earlier, earlier.length - keptBytes, keptBytes)
                .putInt(first.id().shard())
                .putInt(first.id().epoch())
                .putLong(first.start())
                .array();
        draft.values().put(KEY, new Stored(draft.version(), all));
    }

    private static byte[] bytesOf(@Nullable Stored stored) {
        return stored == null ? new byte[0] : stored.bytes();
    }
}
