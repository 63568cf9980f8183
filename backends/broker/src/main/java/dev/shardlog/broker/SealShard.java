package dev.shardlog.broker;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Seals the living segments of a shard that one broker has, as {@link SealSegment} does, a page at a time.
 *
 * @param belowEpoch segments of this epoch and later ones are left alone
 * @param after the last segment of the page before
 */
@WireName("broker.seal-shard")
public record SealShard(
        String broker, int shard, int belowEpoch, @Nullable SegmentId after) implements Request<SealShard.Holdings> {
    static final int PAGE = 1024;

    /**
     * One page.
     *
     * @param segments in order of their ids. Fewer than a {@link #PAGE} are the last
     * @param emptied whether the broker's disk began empty, and has not caught up since
     */
    public record Holdings(List<Held> segments, boolean emptied) {}

    /** What the broker has of one segment. */
    public record Held(SegmentId id, SealSegment.Holding holding) {}

    boolean asksFor(SegmentId id) {
        return id.epoch() < belowEpoch && (after == null || id.compareTo(after) > 0);
    }
}
