package dev.shardlog.log;

/**
 * One instant, by two clocks.
 *
 * @param clusterMicros the cluster's time, to compare with the date of a producer's id
 * @param shardMicros the {@link ShardClock shard's time}, to compare with a timestamp
 */
record Now(long clusterMicros, long shardMicros) {}
