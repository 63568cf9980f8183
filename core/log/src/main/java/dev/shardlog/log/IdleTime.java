package dev.shardlog.log;

/**
 * For how long a shard has run since its last batch, outages left out. No batch says so, and a later owner would skip that time.
 *
 * @param position that which follows the batch
 * @param timestamp that of the batch
 */
public record IdleTime(long position, long timestamp, long micros) {
    /** Whether both follow the same batch. */
    public boolean followsSameBatch(IdleTime other) {
        return position == other.position && timestamp == other.timestamp;
    }
}
