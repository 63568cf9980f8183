package dev.shardlog.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that cleanup spares, so that a restore can start from it.
 *
 * @param manifest the key of its manifest in the bucket
 * @param positions in the order of {@code shards}
 * @param pinnedMillis the {@link ElapsedTime} from which it ages
 * @param pinnedMicros the date by which all its writes had been logged. It decides no deletion
 * @param unchecked whether it has yet to be read back. Until then it replaces no earlier base, and no log
 */
public record Base(
        int partition,
        List<Integer> shards,
        long[] positions,
        String manifest,
        long pinnedMillis,
        long pinnedMicros,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unchecked) {
    /** Null if the partition has no snapshot, or a damaged one. One that was only unreadable may be sound. */
    public static @Nullable Base ofSnapshot(ClusterState state, Partition partition, long nowMillis, long nowMicros) {
        SnapshotPointers.Standing snapshot = SnapshotPointers.of(state, partition);
        return snapshot == null || snapshot.isLost() || snapshot.positions() == null || snapshot.manifest() == null
                ? null
                : new Base(
                        partition.id(),
                        partition.shards(),
                        snapshot.positions(),
                        snapshot.manifest(),
                        nowMillis,
                        nowMicros,
                        true);
    }

    /** Records that it has been read back, unless it has gone since that state. */
    public Command.Put checked(ClusterState state) {
        return Command.Put.replacing(
                state,
                key(),
                Wire.encode(new Base(partition, shards, positions, manifest, pinnedMillis, pinnedMicros, false)));
    }

    public String key() {
        return Bases.PREFIX + manifest;
    }

    public long positionOf(int shard) {
        return positions[shards.indexOf(shard)];
    }

    /** Adds to a command that it is kept. That conflicts unless it is a base already, or still its partition's snapshot. */
    public void pin(ClusterState state, Map<String, Long> expected, Map<String, byte[]> writes) {
        expected.put(key(), state.versionOf(key()));
        if (state.versionOf(key()) == 0) {
            String pointer = SnapshotPointers.PREFIX + partition;
            expected.put(pointer, state.versionOf(pointer));
            writes.put(key(), Wire.encode(this));
        }
    }
}
