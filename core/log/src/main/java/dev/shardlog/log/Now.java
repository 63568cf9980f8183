package dev.shardlog.log;

/**
 * One instant, by two clocks.
 *
 * @param clusterMicros the cluster's time, to compare with the date of a producer's id
 * @param shardMicros the {@link ShardClock shard's time}, to compare with a timestamp
 * @param keysSinceMicros no idempotency key with this timestamp or a later one has expired, even if the time has leapt
 */
record Now(long clusterMicros, long shardMicros, long keysSinceMicros) {
    Now(long clusterMicros, long shardMicros) {
        this(clusterMicros, shardMicros, Long.MAX_VALUE);
    }
}
