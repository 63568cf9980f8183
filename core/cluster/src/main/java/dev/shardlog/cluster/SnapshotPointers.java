package dev.shardlog.cluster;

import dev.shardlog.runtime.Wire;
import java.util.Set;
import java.util.stream.Collectors;

/** What the state machine reads of the pointers to partitions' snapshots, which the indexers write. */
public final class SnapshotPointers {
    public static final String PREFIX = "snapshots/";

    /** The part of a pointer that is read here. */
    record Standing(boolean damaged) {}

    private SnapshotPointers() {}

    public static String keyOf(Partition partition) {
        return PREFIX + partition.id();
    }

    static boolean isDamaged(ClusterState state, Partition partition) {
        Stored stored = state.values().get(keyOf(partition));
        return stored != null && Wire.decode(stored.bytes(), Standing.class).damaged();
    }

    /** A replica that is down may have lost its files, and no running one would find damage to the snapshot. */
    private static boolean isUnattended(ClusterState state, Partition partition) {
        return !state.layout().isBuilding(partition.id())
                && partition.replicas().stream()
                        .map(state.members()::get)
                        .noneMatch(member -> member != null && member.up());
    }

    /** The shards whose log may be the only sound copy of what indexers have passed. */
    public static Set<Integer> uncovered(ClusterState state) {
        return state.layout()
                .all()
                .filter(partition -> isDamaged(state, partition) || isUnattended(state, partition))
                .flatMap(partition -> partition.shards().stream())
                .collect(Collectors.toSet());
    }
}
