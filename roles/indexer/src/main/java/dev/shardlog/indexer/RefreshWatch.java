package dev.shardlog.indexer;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Partition;
import dev.shardlog.indexer.segments.Frontier;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.routing.Refreshes;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Notices when a replica is so far behind a refresh, which another has reached, that searches of that index wait for it in vain. */
final class RefreshWatch {
    private static final Duration TOLERATED = Duration.ofSeconds(5);

    private final Loop loop;
    private final Partition partition;

    /** The oldest refresh that the replica has not reached, as the metadata then had it. */
    private @Nullable ClusterState awaited;

    private long awaitedSinceNs;
    private boolean overdue;

    RefreshWatch(Loop loop, Partition partition) {
        this.loop = loop;
        this.partition = partition;
    }

    void update(ClusterState state, Frontier frontier) {
        if (awaited != null) {
            boolean late = loop.hasElapsed(awaitedSinceNs, TOLERATED);
            if (!isReached(awaited, frontier)) {
                overdue |= late;
                return;
            }
            overdue = late;
        }
        awaited = isReached(state, frontier) ? null : state;
        awaitedSinceNs = loop.nowNs();
        overdue &= awaited != null;
    }

    private boolean isReached(ClusterState state, Frontier frontier) {
        return Stream.concat(
                        Stream.of(List.<String>of()),
                        Refreshes.indexes(state).stream().map(List::of))
                .allMatch(names -> {
                    long[] floors = Refreshes.floors(state, names);
                    return frontier.shows(
                            IndexerMessages.Target.of(partition, shard -> floors[shard]),
                            names,
                            partition.shards(),
                            state);
                });
    }

    boolean isOverdue() {
        return overdue;
    }
}
