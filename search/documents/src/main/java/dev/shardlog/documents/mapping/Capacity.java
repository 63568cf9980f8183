package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Stored;
import dev.shardlog.protocol.LogRecord;
import java.util.Map;

/**
 * How much of the cluster's room for indexes and fields is taken. Deleting an index frees its share at once.
 *
 * @param fields by {@linkplain IndexHeader#weightOf weight}
 * @param mostFields the limit on those, which {@linkplain MappingRooms small heaps} lower
 */
public record Capacity(int indexes, long fields, long mostFields) {
    public static final int MAX_INDEXES = 1000;
    public static final int MAX_FIELDS = 400_000;

    /** Deleted mappings are kept for some minutes at least. Those beyond this many fields, or fewer with small heaps, take room until they are gone. */
    static final int FREE_DELETED_FIELDS = MAX_FIELDS / 2;

    public static Capacity of(ClusterState state) {
        int indexes = 0;
        long live = 0;
        long deleted = 0;
        for (Map.Entry<String, Stored> index : state.values(Mappings.INDEXES).entrySet()) {
            String scope = index.getKey().substring(Mappings.INDEXES.length());
            long weight = IndexHeader.of(state, scope, index.getValue()).weight();
            if (isDeleted(state, scope)) {
                deleted += weight;
            } else {
                indexes++;
                live += weight;
            }
        }
        // However small the room, deleting one index frees its share at once.
        long room = MappingRooms.least(state);
        long mostFields = Math.clamp(room - Mapping.MAX_FIELDS, 0, MAX_FIELDS);
        return new Capacity(indexes, live + Math.max(0, deleted - (room - mostFields)), mostFields);
    }

    /** As it is for a write that was logged under these rules. */
    public Capacity under(int rules) {
        return rules >= LogRecord.HEAP_BOUND_FIELDS_RULES ? this : new Capacity(indexes, fields, MAX_FIELDS);
    }

    private static boolean isDeleted(ClusterState state, String scope) {
        String name = Names.nameOf(scope);
        return state.values().containsKey(Names.RETIRED + scope)
                || (Names.isClearing(state, name)
                        && Names.generationOf(scope) < Names.of(state, name).generation());
    }

    /** Whether indexes that grow at the same time may want the same room. */
    public boolean isScarce() {
        return fields > mostFields / 2;
    }

    public boolean lacks(Shortages.Kind kind) {
        return switch (kind) {
            case INDEXES -> indexes >= MAX_INDEXES;
            case FIELDS -> fields >= mostFields;
        };
    }
}
