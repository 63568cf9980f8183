package dev.shardlog.recovery;

import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.backends.KnownEnds;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery has found of one node.
 *
 * @param disk null if its data folder could not be looked at
 */
public record NodeReport(Activity activity, @Nullable Stored disk) {
    /** In rising order of danger. */
    public enum Activity {
        /** It has no process, or one that has had no metadata since it started. */
        STOPPED,
        /** Its machine does not answer. */
        SILENT,
        /** Some process has its port, and does not answer. It may be paused. */
        LISTENING,
        /** It works by the old metadata, or is a member that could. */
        RUNNING
    }

    /**
     * @param seen the newest metadata that the node has had
     * @param archived the version that the archive had reached by then
     * @param needed the version that the node knows some answer to rest on, although it was not archived; or 0
     * @param used false if the disk has been emptied since the node last served
     * @param ends how far the node has seen each shard's log reach
     */
    public record Stored(Seen seen, long archived, long needed, boolean used, KnownEnds ends) {}
}
