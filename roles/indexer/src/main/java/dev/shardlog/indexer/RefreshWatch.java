package dev.shardlog.indexer;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Partition;
import dev.shardlog.indexer.segments.Positions;
import dev.shardlog.query.routing.Refreshes;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Notices when a replica is so far behind a refresh, which another has reached, that searches of that index wait for it in vain. */
final class RefreshWatch {
    private static final Duration TOLERATED = Duration.ofSeconds(5);

    private final Loop loop;
    private final Partition partition;

    /** The oldest refresh that the replica has not reached, by slot. */
    private long @Nullable [] awaited;

    private long awaitedSinceNs;
    private boolean overdue;

    RefreshWatch(Loop loop, Partition partition) {
        this.loop = loop;
        this.partition = partition;
    }

    void update(ClusterState state, long[] searchable) {
        if (awaited != null) {
            boolean late = loop.hasElapsed(awaitedSinceNs, TOLERATED);
            if (!Positions.reach(searchable, awaited)) {
                overdue |= late;
                return;
            }
            overdue = late;
        }
        long[] floors = Refreshes.highest(state);
        long[] own =
                partition.shards().stream().mapToLong(shard -> floors[shard]).toArray();
        awaited = Positions.reach(searchable, own) ? null : own;
        awaitedSinceNs = loop.nowNs();
        overdue &= awaited != null;
    }

    boolean isOverdue() {
        return overdue;
    }
}
