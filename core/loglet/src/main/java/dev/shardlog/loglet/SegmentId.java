package dev.shardlog.loglet;

/**
 * Names a segment for ever. One run of one writer holds an epoch of a shard, and numbers its segments upward, so an id
 * is never reused and ids rise along a chain.
 */
public record SegmentId(int shard, int epoch, int number) implements Comparable<SegmentId> {

    @Override
    public int compareTo(SegmentId other) {
        if (shard != other.shard) {
            return Integer.compare(shard, other.shard);
        }
        return epoch != other.epoch ? Integer.compare(epoch, other.epoch) : Integer.compare(number, other.number);
    }

    @Override
    public String toString() {
        return shard + "-" + epoch + "-" + number;
    }
}
