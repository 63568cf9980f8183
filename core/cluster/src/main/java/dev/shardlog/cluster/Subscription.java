package dev.shardlog.cluster;

import java.util.NavigableMap;

/**
 * A consumer that cleanup waits for. Each indexer has one under its own name.
 *
 * @param generation tells this registration from an earlier one of the same name
 * @param positions for each shard that it reads, the first position that it still needs
 */
public record Subscription(long generation, boolean indexer, NavigableMap<Integer, Long> positions) {}
