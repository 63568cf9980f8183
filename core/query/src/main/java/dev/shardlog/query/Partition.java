package dev.shardlog.query;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Shard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Shards that have the same replicas and share one Lucene index on each. It is the unit of refreshing, searching and
 * snapshots. Its shards never change, and its replicas do.
 *
 * @param shards in rising order
 * @param replicas in name order
 */
public record Partition(List<Integer> shards, List<String> replicas) {
    /** Empty if the cluster has no indexers. */
    public static List<Partition> all(ClusterState state) {
        Map<Integer, List<Integer>> shards = new LinkedHashMap<>();
        for (Shard shard : state.shards()) {
            if (!shard.replicas().isEmpty()) {
                shards.computeIfAbsent(shard.partition(), id -> new ArrayList<>())
                        .add(shard.number());
            }
        }
        return shards.values().stream()
                .map(share -> new Partition(
                        List.copyOf(share),
                        state.shard(share.getFirst()).replicas().stream()
                                .sorted()
                                .toList()))
                .toList();
    }

    /** Its lowest shard names it. */
    public int id() {
        return shards.getFirst();
    }
}
