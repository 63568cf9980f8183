package dev.shardlog.cluster;

import dev.shardlog.runtime.Failure;

/**
 * The setting {@code archive}. While it is on, the brokers' log is copied to the cluster's bucket.
 *
 * <p>It gains a recovery that loses at most a minute when every broker is lost, and keeps the log's history. It is off because it
 * raised the writes' p99 from 14-18 ms to 26-33, on a machine where the bucket shared the brokers' disk and cores. Turn it on
 * where the brokers could be lost together, and the writes have that to spare. See journal/brokers-packs.md.
 */
public final class LogArchive {
    /** Absent until it is first turned on, and empty while it is off again. */
    static final String KEY = "log-archive";

    private LogArchive() {}

    public static boolean isOn(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored != null && stored.bytes().length > 0;
    }

    public static boolean hasBeenOn(ClusterState state) {
        return state.values().containsKey(KEY);
    }

    /** A drain deletes each original from the bucket before its copy is packed, so brokers alone would have old writes. */
    static void checkDrainTo(ClusterState state, String backend) {
        if (isOn(state) && state.backend(backend).servedBy() == Role.BROKER) {
            throw Failure.conflict(
                    "a drain to '" + backend
                            + "' takes history out of the bucket; set archive=off first, and on again once the drain has ended");
        }
    }

    private static void requireNoDrainToBrokers(ClusterState state) {
        for (BackendSpec spec : state.backends().values()) {
            if (spec.servedBy() == Role.BROKER
                    && !state.drainingInto(spec.name()).isEmpty()) {
                throw Failure.conflict("a drain to '" + spec.name()
                        + "' is taking history out of the bucket; wait for that drain, or cancel it first");
            }
        }
    }

    static void set(Draft draft, boolean on) {
        if (on != isOn(draft.before)) {
            if (on) {
                requireNoDrainToBrokers(draft.before);
            }
            draft.values().put(KEY, new Stored(draft.version(), new byte[on ? 1 : 0]));
            draft.note(0, "set the archive to " + (on ? "on" : "off"));
        }
    }
}
