package dev.shardlog.cluster;

import java.util.List;
import java.util.NavigableMap;

/**
 * What is fixed when a cluster is created.
 *
 * @param id tells this cluster from others, in a shared bucket too
 * @param retentionMillis how long ended segments are kept even if no consumer needs them
 * @param expected the nodes that must be up for the cluster to be green, whether or not they ever joined
 */
public record Settings(String id, int shards, int replicas, long retentionMillis, NavigableMap<String, Role> expected) {
    public List<String> expected(Role role) {
        return expected.keySet().stream()
                .filter(name -> expected.get(name) == role)
                .toList();
    }
}
