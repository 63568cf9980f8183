package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import java.util.Collection;
import java.util.List;

/**
 * The writer that each shard had best be on. A partition is a run of shards, and so is a writer's share here. An indexer then polls
 * the two or three writers of its partition, however many the cluster has. No written shard moves for this alone.
 */
final class Homes {
    /** Empty where it does not matter: the one partition's indexers poll all writers anyway. */
    private final List<String> writers;

    private final int shards;

    Homes(ClusterState state) {
        this.writers = state.layout().partitions().size() > 1 ? state.settings().expected(Role.WRITER) : List.of();
        this.shards = state.shards().size();
    }

    /** Empty if it has none. */
    String of(Shard shard) {
        return writers.isEmpty() ? "" : writers.get(shard.number() * writers.size() / shards);
    }

    /** Whether shards have homes, which are just these writers. */
    boolean are(Collection<String> names) {
        return !writers.isEmpty() && names.size() == writers.size() && names.containsAll(writers);
    }
}
