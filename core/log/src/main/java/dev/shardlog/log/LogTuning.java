package dev.shardlog.log;

import java.time.Duration;

/**
 * The sizes and periods of a shard's log.
 *
 * @param producers how many producers a shard remembers at least, with room for a quarter more; it also remembers half as many idempotency keys
 * @param producerIdle how long it remembers one that sends it nothing
 * @param checkpointEveryBytes what is logged between checkpoints of middling size, and so about what a takeover replays
 */
public record LogTuning(int producers, Duration producerIdle, int checkpointEveryBytes) {
    public static final LogTuning DEFAULT = new LogTuning(16_384, Duration.ofDays(1), 128 << 10);
}
