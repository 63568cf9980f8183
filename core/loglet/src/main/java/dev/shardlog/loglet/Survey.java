package dev.shardlog.loglet;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a backend has of one shard: see {@link Backend#survey}.
 *
 * @param emptied the servers that have come back on an empty disk, and so cannot say what they had
 */
public record Survey(List<Item> segments, List<String> emptied) {
    /**
     * One sealed segment.
     *
     * @param placement where it can be read now
     * @param length every offset below it is durable
     * @param doubt a sign that it has been longer, if there is one, in an operator's terms
     */
    public record Item(
            SegmentId id,
            Placement placement,
            long length,
            @Nullable String doubt) {}

    /** How many offsets are left of a segment that may have had more, and where. */
    public record Left(SegmentId id, long length, String backend, Placement placement) {}
}
