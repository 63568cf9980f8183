package dev.shardlog.documents.mapping;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.Stored;
import dev.shardlog.runtime.Bytes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When an index was deleted. Its mapping stays in the metadata for the retention, so that it can be restored.
 *
 * <pre>
 * | elapsed: 8 | date: 8 |      shorter if 0.4.0 or earlier deleted it
 * </pre>
 *
 * @param elapsedMillis the {@link ElapsedTime} from which it ages
 * @param micros the date by which every shard had its drop, or at which it began if a recovery has finished it. It decides no deletion
 */
public record Retirement(String scope, long elapsedMillis, long micros) {
    private static final int BYTES = 2 * Long.BYTES;

    /**
     * What a command has to write to date a scope's deletion: nothing if it had no index, or has its date. A restore chooses among
     * the indexes of a name by these dates, so a deletion that a recovery repeats must keep its first.
     */
    public static Map<String, byte[]> once(ClusterState state, String scope, long micros) {
        if (!state.values().containsKey(Mappings.INDEXES + scope)
                || state.values().containsKey(Names.RETIRED + scope)) {
            return Map.of();
        }
        Map<String, byte[]> writes = new HashMap<>(HiddenFields.markFor(state, scope));
        writes.put(
                Names.RETIRED + scope,
                ByteBuffer.allocate(BYTES)
                        .putLong(ElapsedTime.millis(state))
                        .putLong(micros)
                        .array());
        return writes;
    }

    /** Those whose mappings are whole, the last deletion first. */
    private static Stream<Retirement> all(ClusterState state) {
        return state.values(Names.RETIRED).entrySet().stream()
                .filter(entry -> entry.getValue().bytes().length == BYTES)
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().version()))
                .map(entry -> new Retirement(
                        entry.getKey().substring(Names.RETIRED.length()),
                        Bytes.getLong(entry.getValue().bytes(), 0),
                        Bytes.getLong(entry.getValue().bytes(), Long.BYTES)))
                .filter(each -> state.values().containsKey(Mappings.INDEXES + each.scope));
    }

    /** The index of this name that was the next to be deleted after a date, or else the present one. Null if there is neither. */
    public static @Nullable String scopeAt(ClusterState state, String name, long atMicros) {
        String present = Names.settledScope(state, name);
        return all(state)
                .filter(each ->
                        each.micros > atMicros && Names.nameOf(each.scope).equals(name))
                .map(Retirement::scope)
                .min(Comparator.comparingInt(Names::generationOf))
                .orElse(Names.isIndex(state, name) ? present : null);
    }

    /** The date of a name's last deletion, or 0. */
    public static long latestOf(ClusterState state, String name) {
        return all(state)
                .filter(each -> Names.nameOf(each.scope).equals(name))
                .mapToLong(Retirement::micros)
                .max()
                .orElse(0);
    }

    /** The keys of those whose mappings a restore may still need: the latest, as far as they take no room from other indexes. */
    public static Set<String> restorable(ClusterState state) {
        Duration retention = Duration.ofMillis(state.settings().retentionMillis());
        boolean held = Bases.isAnyHeld(state);
        Set<String> keys = new HashSet<>();
        long weight = 0;
        for (Retirement each : all(state).limit(Capacity.MAX_INDEXES).toList()) {
            Stored header = requireNonNull(state.values().get(Mappings.INDEXES + each.scope));
            weight += IndexHeader.of(state, each.scope, header).weight();
            if (weight <= Capacity.FREE_DELETED_FIELDS
                    && (held
                            || (Bases.areKept(state)
                                    && !ElapsedTime.hasPassed(state, each.elapsedMillis, retention)))) {
                keys.add(Names.RETIRED + each.scope);
            }
        }
        return keys;
    }
}
