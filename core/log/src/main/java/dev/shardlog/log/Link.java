package dev.shardlog.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.shardlog.loglet.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * The one way that a chain grows: end its open segment and add the next, atomically.
 *
 * @param last the segment to end; null for a shard's first link
 * @param adopted the link that an earlier owner could not commit, if {@code last} is the segment that it had announced or rolled to.
 *     That of an announced segment may have adopted a roll's in turn
 * @param gap how many positions are skipped between the two segments
 * @param rebuilt what a rebuild has found, if the chain is marked for one. {@code last} is then the open segment of the result
 * @param spare the backend whose spare copy takes the place of {@code last}, if only that reaches its end
 * @param roll whether it ends a roll, whose next segment readers may have been shown already. No such link is refused for its place
 */
public record Link(
        @Nullable SegmentId last,
        Segment.End end,
        Segment next,
        @Nullable Link adopted,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long gap,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ChainPatch rebuilt,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String spare,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean roll) {
    public Link(@Nullable SegmentId last, Segment.End end, Segment next, @Nullable Link adopted) {
        this(last, end, next, adopted, 0, null, null, false);
    }

    public Link(@Nullable SegmentId last, Segment.End end, Segment next) {
        this(last, end, next, null);
    }

    /** The link that ends the chain's open segment: this one, or one that it has adopted. */
    Link first() {
        return adopted == null ? this : adopted.first();
    }

    static Link ofRoll(SegmentId last, Segment.End end, Segment next) {
        return new Link(last, end, next, null, 0, null, null, true);
    }
}
