package dev.shardlog.log;

/**
 * One instant, by two clocks.
 *
 * @param clusterMicros the cluster's time, to compare with the date of a producer's id
 * @param shardMicros the {@link ShardClock shard's time}, to compare with a timestamp
 * @param skippedMicros how much of the shard's time no owner has seen pass
 */
record Now(long clusterMicros, long shardMicros, long skippedMicros) {
    /** For how long owners have run the shard. Whatever the shard forgets ages by this, which no date moves. */
    long runningMicros() {
        return shardMicros - skippedMicros;
    }
}
