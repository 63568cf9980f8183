package dev.shardlog.log;

import dev.shardlog.protocol.Limits;
import java.time.Duration;

/**
 * The sizes and periods of a shard's log.
 *
 * @param producers how many producers a shard remembers at least, with room for a quarter more
 * @param producerIdle how long it remembers one that sends it nothing
 * @param receipts how many receipts it keeps besides each producer's last
 * @param keys how many entries with idempotency keys it remembers at most
 * @param checkpointEveryBytes what is logged between checkpoints of middling size, and so about what a takeover replays
 * @param checkpointBlockBytes a larger checkpoint spans blocks, which only one that opens a segment can do
 */
public record LogTuning(
        int producers,
        Duration producerIdle,
        int receipts,
        int keys,
        int checkpointEveryBytes,
        int checkpointBlockBytes) {
    public static final LogTuning DEFAULT =
            new LogTuning(16_384, Duration.ofDays(1), 262_144, Limits.SHARD_KEYS, 128 << 10, 4 << 20);
}
