package dev.shardlog.broker;

import dev.shardlog.broker.store.OffsetSet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;

/**
 * Seals a segment on one broker. It is the only way to ask what a broker holds, so no denial can be overtaken.
 *
 * @param broker whose answer is wanted. Another that has come to listen at its address refuses
 * @param absences how often the sender knows it to have been judged down, which it may not have heard itself
 */
@WireName("broker.seal-segment")
public record SealSegment(String broker, SegmentId segment, int absences) implements Request<SealSegment.Holding> {
    /** For a question that does not depend on whether the broker kept up. */
    public SealSegment(String broker, SegmentId segment) {
        this(broker, segment, 0);
    }

    /**
     * What a broker has of the segment, including every append that it accepted before the seal.
     *
     * @param incarnation the run that answers
     * @param damaged what its disk is known to have had, and has lost
     * @param dead whether the segment was trimmed, so that the ranges say nothing
     * @param runsSinceEmpty if its disk began empty, the runs that this disk has served; otherwise none
     * @param unsureFrom the offset from which damage may have taken blocks that {@code damaged} does not list
     * @param keptUp false if it was paused, judged down, overloaded or given up on around the segment's last appends
     */
    public record Holding(
            long incarnation,
            OffsetSet held,
            OffsetSet damaged,
            boolean dead,
            List<Long> runsSinceEmpty,
            long unsureFrom,
            boolean keptUp) {}
}
