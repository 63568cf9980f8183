package dev.shardlog.client.api;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /_log/switch}.
 *
 * @param shards such as {@code 0-7,12}; null for all
 * @param ifVersion the order applies only while this is the latest {@link ShardList#orderVersion}
 */
public record SwitchOrder(
        String to, @Nullable String shards, @Nullable Long ifVersion) {
    /** The order is stored as {@code orderVersion}, and covers this many {@code shards}. */
    public record Accepted(long orderVersion, String to, int shards) {}
}
