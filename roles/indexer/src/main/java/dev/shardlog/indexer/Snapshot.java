package dev.shardlog.indexer;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Stored;
import dev.shardlog.runtime.Wire;
import dev.shardlog.search.Partition;
import org.jspecify.annotations.Nullable;

/**
 * The metadata's pointer to a partition's newest snapshot. Each one replaces the last by compare-and-set, and covers
 * at least as much of every shard.
 *
 * @param manifest the key of its {@link Manifest} in the bucket
 */
record Snapshot(String uploader, String manifest, long[] positions) {
    /** The key in the metadata. With a slash, it is also the prefix of the partition's objects. */
    static String keyOf(Partition partition) {
        return "snapshots/" + partition.id();
    }

    static @Nullable Snapshot of(ClusterState state, Partition partition) {
        Stored stored = state.values().get(keyOf(partition));
        return stored == null ? null : Wire.decode(stored.bytes(), Snapshot.class);
    }

    /** 0 if there is none yet. */
    static long versionOf(ClusterState state, Partition partition) {
        Stored stored = state.values().get(keyOf(partition));
        return stored == null ? 0 : stored.version();
    }

    /** Every object of an upload that means to replace this version has a key that starts so. Keys sort by version. */
    static String uploadsAfter(Partition partition, long version) {
        return keyOf(partition) + "/%016x".formatted(version);
    }
}
