package dev.shardlog.cluster;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Wire;
import java.util.List;

/**
 * The metadata members that vote, once they have been changed. Each seating is a Raft group of its own, which begins with the state that
 * names it.
 *
 * @param version that of this state
 * @param term the Raft term that the group begins in
 * @param tickets one from each member that ran when it was chosen. It proves to that run that no earlier one was in this group
 */
public record Seating(long version, int term, List<Address> members, List<Long> tickets) {
    /** The list in the members' configuration, which a cluster goes by until its members are first changed. */
    public static final Seating CONFIGURED = new Seating(0, 0, List.of(), List.of());

    private static final String KEY = ValueKey.SEATING.text();

    public static Seating of(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null || versionIn(state) == 0 ? CONFIGURED : Wire.decode(stored.bytes(), Seating.class);
    }

    /** The same as that of {@link #of}, but cheaper. */
    public static long versionIn(ClusterState state) {
        long version = state.versionOf(KEY);
        return TimelineJump.timelineOf(version) == TimelineJump.timelineOf(state.version()) ? version : 0;
    }

    /** Also if a recovery by 0.7.0 has since returned to the configured list. */
    public static boolean wasEverChanged(ClusterState state) {
        return state.values().containsKey(KEY);
    }

    void storeIn(Draft draft) {
        draft.values().put(KEY, new Stored(version, Wire.encode(this)));
    }
}
