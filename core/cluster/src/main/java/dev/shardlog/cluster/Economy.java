package dev.shardlog.cluster;

import dev.shardlog.log.Segment;

/** The settings that trade the bill against waits or CPU. A value is stored only while it differs from the default. */
public final class Economy {
    private static final String THRIFTY = ValueKey.THRIFTY.text();
    private static final String COMPRESSION = ValueKey.COMPRESSION.text();
    private static final String NO_COMPRESSION = ValueKey.NO_COMPRESSION.text();
    private static final String READS_FROM_WRITERS = ValueKey.READS_FROM_WRITERS.text();

    private Economy() {}

    /**
     * The setting {@code object_log=thrifty}. It saves over half of an object log's PUTs. It is off because each write
     * then waits longer for its object. Turn it on when writers can wait 600 ms. See journal/bill.md.
     */
    public static boolean isThrifty(ClusterState state) {
        return state.values().containsKey(THRIFTY);
    }

    /**
     * The setting {@code compression=true}. It saves about three fifths of the bytes between zones on brokers too. It is off
     * because a writer would compress each byte once more for each broker, which is most of its loop's time at a peak. Turn it on
     * where those bytes are billed, and writers have cores to spare. See journal/bill.md.
     */
    public static boolean alwaysCompresses(ClusterState state) {
        return state.values().containsKey(COMPRESSION);
    }

    /** The setting {@code compression=false}. */
    public static boolean neverCompresses(ClusterState state) {
        return state.values().containsKey(NO_COMPRESSION);
    }

    /** Whether most shards are. It looks at each. */
    public static boolean isOnObjects(ClusterState state) {
        long onBrokers = state.shardNumbers().stream()
                .filter(shard -> state.backend(state.shard(shard).backend()).servedBy() == Role.BROKER)
                .count();
        return 2 * onBrokers < state.shards().size();
    }

    /** Whether nodes compress the log between zones. */
    public static boolean compresses(ClusterState state, boolean isOnObjects) {
        return alwaysCompresses(state) || (isOnObjects && !neverCompresses(state));
    }

    /**
     * The setting {@code zone_reads=writers}. Changes on objects then show one GET sooner in the other zones. It is off because three
     * times the bytes then cross zones. Turn it on where those are not billed. See journal/bill.md.
     */
    public static boolean readsFromWriters(ClusterState state) {
        return state.values().containsKey(READS_FROM_WRITERS);
    }

    /** Whether indexers outside the zone of the shard's writer get its newest writes from the bucket. */
    public static boolean isReadFromBucket(ClusterState state, int shard) {
        Segment open = state.shard(shard).chain().open();
        return open != null && state.backend(open.backend()).servedBy() != Role.BROKER && !readsFromWriters(state);
    }

    static void setReadsFromWriters(Draft draft, boolean on) {
        set(draft, READS_FROM_WRITERS, on, "set other zones to read from " + (on ? "writers" : "the bucket"));
    }

    static void setThrifty(Draft draft, boolean on) {
        set(draft, THRIFTY, on, "set the object log to " + (on ? ValueKey.THRIFTY.text() : "fast"));
    }

    static void setCompression(Draft draft, boolean on) {
        set(draft, COMPRESSION, on, "set the compression to " + on);
    }

    static void setNoCompression(Draft draft, boolean on) {
        set(draft, NO_COMPRESSION, on, on ? "forbade compression" : "allowed compression");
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
