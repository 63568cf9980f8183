package dev.shardlog.metadata;

import dev.shardlog.cluster.feed.Patch;
import org.jspecify.annotations.Nullable;

/**
 * What the leader made of a command. This is what Raft replicates.
 *
 * @param patch null if the state stays as it is
 * @param receipt null if the command came from no session
 */
record Decision(@Nullable Patch patch, Sessions.@Nullable Receipt receipt) {
    /** Changes nothing: a new term's first entry, the gate's barrier, and a read. */
    static final Decision NOTHING = new Decision(null, null);

    /** Roughly its encoded size. */
    int bytes() {
        return 1024 + (patch == null ? 0 : patch.rows().length);
    }
}
