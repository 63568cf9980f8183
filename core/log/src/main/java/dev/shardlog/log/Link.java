package dev.shardlog.log;

import dev.shardlog.loglet.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * The one way that a chain grows: end its open segment and add the next, atomically.
 *
 * @param last the segment to end; null for a shard's first link
 * @param adopted the link that an earlier owner could not commit, if {@code last} is the segment that it had announced
 */
public record Link(
        @Nullable SegmentId last,
        Segment.End end,
        Segment next,
        @Nullable Link adopted) {
    public Link(@Nullable SegmentId last, Segment.End end, Segment next) {
        this(last, end, next, null);
    }
}
