package dev.shardlog.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /_log/shards}.
 *
 * @param orderVersion counts the switch orders so far; the next order passes it as {@code if_version}
 */
public record ShardList(long orderVersion, List<ShardView> shards) {
    /**
     * One shard.
     *
     * @param writer its owner; null until a writer has joined
     * @param backend where it last settled, so it changes only once a takeover no longer needs the one before
     * @param desired the backend that was last ordered
     * @param target the backend that the coordinator has cleared the writer to use
     * @param settled whether its present owner writes to {@code desired}, with a durable checkpoint there
     * @param head the oldest position kept
     * @param tail the next position to be written; null while no writer is reachable and writable
     */
    public record ShardView(
            int shard,
            @Nullable String writer,
            String backend,
            String desired,
            String target,
            boolean settled,
            long head,
            @Nullable Long tail,
            List<SegmentView> segments) {}

    /**
     * One segment. The last three fields are null while it is open.
     *
     * @param endedAt in microseconds since 1970, by the clock of the writer that ended it
     * @param bytes its size, or 0 if a takeover ended it
     */
    public record SegmentView(
            String id,
            String backend,
            long start,
            @Nullable Long end,
            @Nullable Long endedAt,
            @Nullable Long bytes) {}
}
