package dev.shardlog.cluster;

import dev.shardlog.runtime.Wire;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Tells histories of the metadata apart. Members that return with old disks use version numbers again, so a number does not
 * say what a node has seen. Each leader's first change therefore begins an <i>era</i>, with a random id, and the state lists
 * the eras that led to it. Versions that no leader of 0.5.0 or later made are of era 0.
 *
 * <pre>
 * 0    8               16
 * | id | first version |     for each era, oldest first
 * </pre>
 */
public final class Eras {
    /** Versions before the oldest era that is kept cannot be judged, and are accepted. */
    private static final int KEPT = 1024;

    private static final String KEY = ValueKey.ERAS.text();
    private static final String DISPUTE_KEY = ValueKey.ERA_DISPUTE.text();
    private static final int ERA_BYTES = 2 * Long.BYTES;

    private Eras() {}

    /** The point that a state has reached. */
    public static Seen seen(ClusterState state) {
        ByteBuffer eras = listIn(state);
        return new Seen(state.version(), eras.getLong(eras.limit() - ERA_BYTES));
    }

    /** Whether a state has all that led to a point, or was {@linkplain #restart recovered} to replace it. */
    public static boolean includes(ClusterState state, Seen seen) {
        return seen.version() < listIn(state).getLong(Long.BYTES) || descendsFrom(state, seen);
    }

    /** Whether a state is known to have been made from the one at this point, by commands alone. */
    public static boolean descendsFrom(ClusterState state, Seen seen) {
        ByteBuffer eras = listIn(state);
        for (int at = eras.limit() - ERA_BYTES; at >= 0; at -= ERA_BYTES) {
            if (eras.getLong(at + Long.BYTES) <= seen.version()) {
                return eras.getLong(at) == seen.era() && seen.version() <= state.version();
            }
        }
        return false;
    }

    /** What has proved that a state lacks committed commands, or null. No command follows such a state. */
    public static @Nullable Testimony dispute(ClusterState state) {
        Stored stored = state.values().get(DISPUTE_KEY);
        return stored == null ? null : Wire.decode(stored.bytes(), Testimony.class);
    }

    /** Begins an era that replaces every history below the draft's version, and ends a dispute. */
    public static void restart(Draft draft, long id) {
        restart(draft, id, draft.version());
    }

    /** As {@link #restart}, for a state whose version is above those of the lost history already. */
    public static ClusterState recovered(ClusterState state, long id) {
        Draft draft = new Draft(state, false);
        restart(draft, id, state.version());
        return draft.finishAt(state.version());
    }

    private static void restart(Draft draft, long id, long firstVersion) {
        draft.values().remove(DISPUTE_KEY);
        store(draft, ByteBuffer.allocate(0), id, firstVersion);
    }

    /** Begins this era with the draft's version, unless it has begun. */
    static void enter(Draft draft, long id) {
        if (seen(draft.before).era() != id) {
            ByteBuffer eras = listIn(draft.before);
            store(draft, eras.position(Math.max(0, eras.limit() - (KEPT - 1) * ERA_BYTES)), id, draft.version());
        }
    }

    static void recordDispute(Draft draft, Testimony testimony) {
        draft.values().put(DISPUTE_KEY, new Stored(draft.version(), Wire.encode(testimony)));
    }

    private static void store(Draft draft, ByteBuffer earlier, long id, long firstVersion) {
        ByteBuffer eras = ByteBuffer.allocate(earlier.remaining() + ERA_BYTES);
        draft.values()
                .put(
                        KEY,
                        new Stored(
                                firstVersion,
                                eras.put(earlier)
                                        .putLong(id)
                                        .putLong(firstVersion)
                                        .array()));
    }

    private static ByteBuffer listIn(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null ? ByteBuffer.allocate(ERA_BYTES) : ByteBuffer.wrap(stored.bytes());
    }
}
