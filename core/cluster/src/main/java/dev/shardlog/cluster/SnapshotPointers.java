package dev.shardlog.cluster;

import dev.shardlog.log.Gap;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the state machine reads of the pointers to partitions' snapshots, which the indexers write. */
public final class SnapshotPointers {
    public static final String PREFIX = ValueKey.SNAPSHOTS.text();

    /** Rewritten as a move of the bucket begins. An upload is published only if it has not been since the upload began. */
    public static final String MOVES = ValueKey.SNAPSHOT_MOVES.text();

    /** The part of a pointer that is read here. */
    record Standing(
            boolean damaged,
            boolean unreadable,
            long @Nullable [] positions,
            @Nullable String manifest) {
        boolean isLost() {
            return damaged && !unreadable;
        }
    }

    private SnapshotPointers() {}

    public static String keyOf(Partition partition) {
        return PREFIX + partition.id();
    }

    static @Nullable Standing of(ClusterState state, Partition partition) {
        Stored stored = state.values().get(keyOf(partition));
        return stored == null ? null : Wire.decode(stored.bytes(), Standing.class);
    }

    /** By the key of each partition's pointer, its manifest, unless that snapshot is lost. */
    public static Map<String, String> manifests(ClusterState state) {
        Map<String, String> manifests = new TreeMap<>();
        state.layout().all().forEach(partition -> {
            Standing snapshot = of(state, partition);
            if (snapshot != null && !snapshot.isLost() && snapshot.manifest() != null) {
                manifests.put(keyOf(partition), snapshot.manifest());
            }
        });
        return manifests;
    }

    static boolean isDamaged(ClusterState state, Partition partition) {
        Standing snapshot = of(state, partition);
        return snapshot != null && snapshot.damaged();
    }

    /** Where a new replica of a partition starts to read a shard. Until it has a snapshot, a new partition starts from the old one's. */
    public static long positionOf(ClusterState state, int partition, int shard) {
        return Stream.concat(state.layout().find(partition).stream(), state.layout().partitions().stream())
                .filter(each -> each.shards().contains(shard))
                .flatMap(each -> Stream.ofNullable(state.values().get(keyOf(each)))
                        .map(stored -> positionIn(stored.bytes(), each, shard)))
                .findFirst()
                .orElse(0L);
    }

    /** The least position from which any new replica reads a shard, or {@link Long#MAX_VALUE} if it has no partition. */
    public static long leastPositionOf(ClusterState state, int shard) {
        return state.layout()
                .all()
                .filter(each -> each.shards().contains(shard))
                .mapToLong(each -> positionOf(state, each.id(), shard))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static long positionIn(byte[] pointer, Partition partition, int shard) {
        long[] positions = Wire.decode(pointer, Standing.class).positions();
        return positions == null ? 0 : positions[partition.shards().indexOf(shard)];
    }

    /** Replicas cross a gap from their snapshot's position, so a new snapshot must pass all gaps or none. Other keys pass. */
    static void requireOutsideGaps(ClusterState state, String key, byte[] pointer) {
        if (!key.startsWith(PREFIX)) {
            return;
        }
        state.layout().all().filter(each -> keyOf(each).equals(key)).forEach(partition -> {
            for (int shard : partition.shards()) {
                List<Gap> gaps = state.shard(shard).chain().gaps();
                if (!gaps.isEmpty()
                        && stopsAmong(
                                gaps,
                                positionOf(state, partition.id(), shard),
                                positionIn(pointer, partition, shard))) {
                    throw Failure.conflict("the snapshot may have writes that shard " + shard + " has lost");
                }
            }
        });
    }

    private static boolean stopsAmong(List<Gap> gaps, long before, long after) {
        return after != before
                && after < gaps.getLast().to()
                && gaps.stream().anyMatch(gap -> before < gap.to() && gap.from() < after);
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
