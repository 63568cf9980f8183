package dev.shardlog.cluster;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * What a cluster is created with. Only the retention and the expected nodes change afterwards.
 *
 * @param id tells this cluster from others, in a shared bucket too
 * @param retentionMillis how long ended segments are kept even if no consumer needs them
 * @param expected the nodes that must be up for the cluster to be green, whether or not they ever joined
 */
public record Settings(String id, int shards, int replicas, long retentionMillis, NavigableMap<String, Role> expected) {
    Settings expecting(Consumer<Map<String, Role>> change) {
        NavigableMap<String, Role> changed = new TreeMap<>(expected);
        change.accept(changed);
        return new Settings(id, shards, replicas, retentionMillis, Collections.unmodifiableNavigableMap(changed));
    }

    Settings retaining(long millis) {
        return new Settings(id, shards, replicas, millis, expected);
    }

    public List<String> expected(Role role) {
        return expected.keySet().stream()
                .filter(name -> expected.get(name) == role)
                .toList();
    }

    /** The retention of a segment that ended at or before this time has passed. */
    public long expiredMicros(long nowMicros) {
        return nowMicros - TimeUnit.MILLISECONDS.toMicros(retentionMillis);
    }
}
