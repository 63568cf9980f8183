package dev.shardlog.log;

import dev.shardlog.runtime.Since;

/**
 * For how long a shard has run since its last batch, outages left out. No batch says so, and a later owner would skip that time.
 *
 * @param position that which follows the batch
 * @param timestamp that of the batch
 * @param forgottenMicros the running time at its end, if the shard remembers no deletion by then, and otherwise 0
 */
public record IdleTime(
        long position,
        long timestamp,
        long micros,
        @Since(value = 5, hint = true) long forgottenMicros) {
    /** Whether both follow the same batch. */
    public boolean followsSameBatch(IdleTime other) {
        return position == other.position && timestamp == other.timestamp;
    }
}
