package dev.shardlog.loglet;

import java.util.Comparator;

/**
 * Names a segment for ever. One run of one writer holds an epoch of a shard, and numbers its segments upward, so an id
 * is never reused and ids rise along a chain.
 */
public record SegmentId(int shard, int epoch, int number) implements Comparable<SegmentId> {
    private static final Comparator<SegmentId> ORDER = Comparator.comparingInt(SegmentId::shard)
            .thenComparingInt(SegmentId::epoch)
            .thenComparingInt(SegmentId::number);

    @Override
    public int compareTo(SegmentId other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return shard + "-" + epoch + "-" + number;
    }
}
