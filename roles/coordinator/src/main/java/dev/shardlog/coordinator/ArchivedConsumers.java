package dev.shardlog.coordinator;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Subscription;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The least position at which a recovery of the metadata could find a consumer. Cleanup stays behind it, so that a rebuild can tell
 * its work from a loss. It does not wait out a long outage of the bucket, since the brokers would fill up.
 */
final class ArchivedConsumers {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private Map<String, Subscription> consumers = Map.of();
    private long[] present = {};

    /** The least in every state since one that is archived. */
    private long[] sinceArchived = {};

    /** The same since {@link #awaitedVersion}. */
    private long[] sinceAwaited = {};

    private long awaitedVersion;
    private long awaitedNs;

    /** Call it with each new state. */
    @SuppressWarnings("ReferenceEquality") // States share what has not changed.
    void observe(ClusterState state, long nowNs) {
        boolean isFirst = present.length != state.shards().size();
        if (isFirst || consumers != state.consumers()) {
            consumers = state.consumers();
            present = state.shardNumbers().stream().mapToLong(state::consumed).toArray();
            sinceAwaited = isFirst ? present : least(sinceAwaited);
            // A new coordinator does not know where they were before.
            sinceArchived = isFirst
                    ? LongStream.of(present)
                            .map(position -> position == Long.MAX_VALUE ? position : 0)
                            .toArray()
                    : least(sinceArchived);
        }
        ArchiveState archive = ArchiveState.of(state);
        if (archive.covers(state.version()) || !ArchiveState.isKept(state)) {
            sinceArchived = present;
            await(state, nowNs);
        } else if (isFirst) {
            await(state, nowNs);
        } else if (archive.covers(awaitedVersion)) {
            sinceArchived = sinceAwaited;
            await(state, nowNs);
        }
    }

    private void await(ClusterState state, long nowNs) {
        sinceAwaited = present;
        awaitedVersion = state.version();
        awaitedNs = nowNs;
    }

    private long[] least(long[] earlier) {
        return IntStream.range(0, present.length)
                .mapToLong(shard -> Math.min(earlier[shard], present[shard]))
                .toArray();
    }

    long needed(int shard, long nowNs) {
        return nowNs - awaitedNs < PATIENCE.toNanos() ? sinceArchived[shard] : present[shard];
    }
}
