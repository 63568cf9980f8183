package dev.shardlog.indexer.segments;

/**
 * What a copy is to do for itself.
 *
 * @param inverts whether to build segments of its pending text
 * @param tidies whether to build a small one of its oldest pending documents, at least
 * @param hurries whether a search waits for those, here or on a follower
 * @param relieves whether to index changed documents again before that is overdue
 * @param mergeBytes the size of the largest merge that it may begin
 * @param buffers how many of its buffers it may fill with pending text, unless a segment that has arrived needs it to go further
 * @param reach the positions that such a segment needs applied
 */
public record Duties(
        boolean inverts,
        boolean tidies,
        boolean hurries,
        boolean relieves,
        long mergeBytes,
        double buffers,
        long[] reach) {}
