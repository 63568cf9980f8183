package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.Wire;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * How many mapped fields fit the heap of each writer and indexer that cannot hold {@link #ENOUGH}. Each node says so itself, and
 * the {@link Capacity} follows from the metadata alone, so it is the same on every replica. A node counts until it is removed.
 */
public record MappingRooms(Map<String, Long> fieldsByNode) {
    /** The most that any cluster maps. */
    static final long ENOUGH = Capacity.MAX_FIELDS + Capacity.FREE_DELETED_FIELDS;

    static final String KEY = ValueKey.MAPPING_ROOMS.text();

    /** The room of the node that has least. */
    static long least(ClusterState state) {
        Map<String, Long> rooms = of(state);
        return rooms.isEmpty() ? ENOUGH : Collections.min(rooms.values());
    }

    private static Map<String, Long> of(ClusterState state) {
        Map<String, Long> rooms = new TreeMap<>();
        Stored stored = state.values().get(KEY);
        if (stored != null) {
            rooms.putAll(Wire.decode(stored.bytes(), MappingRooms.class).fieldsByNode());
            rooms.keySet().retainAll(state.settings().expected().keySet());
        }
        return rooms;
    }

    /** The room that a node needs. The write that takes the last of it gets all its fields, for which every heap has slack. */
    public static long neededIn(ClusterState state) {
        return state.values().size() - (long) Mapping.MAX_FIELDS;
    }

    /**
     * Throws a {@link Failure} that names the heap which a node needs, if it has less room than the cluster has counted on, and too
     * little. Call it before {@link #announce}, so that a node which cannot run lowers no limit.
     */
    public static void requireRoom(ClusterState state, String node, HeapPlan.Pooled plan) {
        long needed = Math.min(neededIn(state), ENOUGH);
        if (needed > plan.mostValues() && plan.mostValues() < of(state).getOrDefault(node, ENOUGH)) {
            throw Failure.invalid("its heap is " + (plan.common().heapBytes() >> 20) + " MiB, and the "
                    + state.values().size() + " fields that the cluster maps need at least "
                    + (plan.leastHeapFor(needed) >> 20) + " MiB; raise heap_percent or -Xmx");
        }
    }

    /** A command that gives a node's room, unless the state has that already, or lacks the node. */
    public static Optional<Command.Put> announce(ClusterState state, String node, long fields) {
        Map<String, Long> rooms = of(state);
        if (!state.settings().expected().containsKey(node)
                || rooms.getOrDefault(node, ENOUGH) == Math.min(fields, ENOUGH)) {
            return Optional.empty();
        }
        rooms.put(node, fields);
        rooms.values().removeIf(room -> room >= ENOUGH);
        // It takes the turn of fields, so that no shortage is declared by the limit that it replaces.
        return Optional.of(new Command.Put(
                Map.of(KEY, state.versionOf(KEY)),
                Map.of(KEY, Wire.encode(new MappingRooms(rooms)), Mappings.TURN, new byte[0]),
                List.of()));
    }
}
