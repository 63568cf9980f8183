package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Chain;
import java.util.List;

/** Chains from a state that the metadata's archive has reached. They catch up for as long as someone keeps asking. */
final class ArchivedChains {
    private List<Shard> archived = List.of();
    private List<Shard> awaited = List.of();
    private long awaitedVersion;
    private long seenVersion;

    Chain chainOf(int shard, ClusterState state) {
        observe(state);
        return archived.isEmpty() ? Chain.EMPTY : archived.get(shard).chain();
    }

    void observe(ClusterState state) {
        if (seenVersion != state.version()) {
            seenVersion = state.version();
            ArchiveState archive = ArchiveState.of(state);
            if (archive.covers(awaitedVersion)) {
                archived = archive.covers(state.version()) ? state.shards() : awaited;
                awaited = state.shards();
                awaitedVersion = state.version();
            }
        }
    }
}
