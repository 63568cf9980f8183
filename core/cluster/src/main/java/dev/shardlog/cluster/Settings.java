package dev.shardlog.cluster;

import dev.shardlog.runtime.Failure;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What a cluster is created with. Its id and its shards never change.
 *
 * @param id tells this cluster from others, in a shared bucket too
 * @param replicas the copies of each partition, as far as there are indexers; or {@link #AUTO}
 * @param partitions a number, or {@link #AUTO}
 * @param retentionMillis how long ended segments are kept even if no consumer needs them
 * @param expected the nodes that must be up for the cluster to be green, whether or not they ever joined
 */
public record Settings(
        String id,
        int shards,
        int replicas,
        int partitions,
        long retentionMillis,
        NavigableMap<String, Role> expected) {
    /** Leaves a number to the cluster. */
    public static final int AUTO = 0;

    public Settings(String id, int shards, int replicas, long retentionMillis, NavigableMap<String, Role> expected) {
        this(id, shards, replicas, AUTO, retentionMillis, expected);
    }

    /** Reads {@code auto}, or a number from 1 to {@code most}. An error names {@code key}. */
    public static int parseCount(String key, String text, int most) {
        if (text.equals("auto")) {
            return AUTO;
        }
        if (!text.matches("[1-9][0-9]{0,8}") || Integer.parseInt(text) > most) {
            throw Failure.invalid("'" + key + "' must be auto, or from 1 to " + most + ", not " + text);
        }
        return Integer.parseInt(text);
    }

    public static String spellCount(int count) {
        return count == AUTO ? "auto" : Integer.toString(count);
    }

    Settings arranging(int newReplicas, int newPartitions) {
        return new Settings(id, shards, newReplicas, newPartitions, retentionMillis, expected);
    }

    Settings expecting(Consumer<Map<String, Role>> change) {
        NavigableMap<String, Role> changed = new TreeMap<>(expected);
        change.accept(changed);
        return new Settings(
                id, shards, replicas, partitions, retentionMillis, Collections.unmodifiableNavigableMap(changed));
    }

    Settings retaining(long millis) {
        return new Settings(id, shards, replicas, partitions, millis, expected);
    }

    public List<String> expected(Role role) {
        return expected.entrySet().stream()
                .filter(node -> node.getValue() == role)
                .map(Map.Entry::getKey)
                .toList();
    }
}
