package dev.shardlog.cluster;

/** The settings that trade the bill against waits or CPU. A value is stored only while it differs from the default. */
public final class Economy {
    private static final String THRIFTY = "thrifty";
    private static final String COMPRESSION = "compression";

    private Economy() {}

    /**
     * The setting {@code object_log=thrifty}. It saves up to three quarters of an object log's PUTs. It is off because each write
     * then waits longer for its object. Turn it on when writers can wait 600 ms. See journal/bill.md.
     */
    public static boolean isThrifty(ClusterState state) {
        return state.values().containsKey(THRIFTY);
    }

    /**
     * The setting {@code compression}. It saves about three fifths of the bytes between zones. It is off because it runs on the
     * writers' loops, and its effect on a full-size peak is not measured. Turn it on where those bytes are billed. See journal/bill.md.
     */
    public static boolean compresses(ClusterState state) {
        return state.values().containsKey(COMPRESSION);
    }

    static void setThrifty(Draft draft, boolean on) {
        set(draft, THRIFTY, on, "set the object log to " + (on ? "thrifty" : "fast"));
    }

    static void setCompression(Draft draft, boolean on) {
        set(draft, COMPRESSION, on, "set the compression to " + on);
    }

    private static void set(Draft draft, String key, boolean present, String note) {
        if (present == draft.before.values().containsKey(key)) {
            return;
        }
        if (present) {
            draft.values().put(key, new Stored(draft.version(), new byte[0]));
        } else {
            draft.values().remove(key);
        }
        draft.note(0, note);
    }
}
