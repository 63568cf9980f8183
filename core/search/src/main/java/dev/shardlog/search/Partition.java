package dev.shardlog.search;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Shard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Shards that have the same replicas and share one Lucene index on each. It is the unit of refreshing, searching and
 * snapshots. Snapshots depend on how {@link #all} divides the shards, so that never changes.
 *
 * @param shards in rising order
 * @param replicas in name order
 */
public record Partition(List<Integer> shards, List<String> replicas) {
    /** Enough to keep several cores indexing, and few enough that a search visits few segments. */
    private static final int PER_REPLICA_SET = 4;

    /** Empty if the cluster has no indexers. */
    public static List<Partition> all(ClusterState state) {
        Map<List<String>, List<Integer>> byReplicas = new LinkedHashMap<>();
        for (Shard shard : state.shards()) {
            if (!shard.replicas().isEmpty()) {
                byReplicas
                        .computeIfAbsent(shard.replicas().stream().sorted().toList(), replicas -> new ArrayList<>())
                        .add(shard.number());
            }
        }
        List<Partition> partitions = new ArrayList<>();
        byReplicas.forEach((replicas, shards) -> {
            int count = Math.min(PER_REPLICA_SET, shards.size());
            for (int part = 0; part < count; part++) {
                List<Integer> share = shards.subList(part * shards.size() / count, (part + 1) * shards.size() / count);
                partitions.add(new Partition(List.copyOf(share), replicas));
            }
        });
        return partitions;
    }

    /** Its lowest shard names it. */
    public int id() {
        return shards.getFirst();
    }
}
