package dev.shardlog.objectstore;

import java.time.Duration;

/**
 * Sizes and periods that a simulation makes small.
 *
 * @param pageEntries the most keys in one page of a listing
 * @param passPause between two comparisons of a node with its peers
 * @param absence how long a node is silent, stuck or not caught up before the others stop keeping tombstones for it
 * @param reserveBytes of disk that puts may not use, so that a full store can still delete
 * @param mostTombstones beyond which writes that add a key to memory may have to wait for the comparisons
 */
public record StoreTuning(
        int pageEntries,
        Duration passPause,
        Duration absence,
        long scrubBytesPerSecond,
        long reserveBytes,
        int mostTombstones) {
    public static final StoreTuning DEFAULT =
            new StoreTuning(1000, Duration.ofSeconds(1), Duration.ofSeconds(5), 8 << 20, 256 << 20, 150_000);
}
