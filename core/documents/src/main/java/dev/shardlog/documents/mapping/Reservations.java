package dev.shardlog.documents.mapping;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The free names that aliases are about to take. A write creates its index only when it is applied, so a name that looks free
 * may have acknowledged writes. Writers log no new write to a reserved name, which lets its requester find out.
 *
 * <pre>
 * reserved/ID    the names of one request. Anyone may remove it, since the change is committed only while it is there
 * </pre>
 */
public final class Reservations {
    public static final String RESERVED = "reserved/";

    /** One request's reservation, as it was committed. */
    public record Reservation(String key, long version) {
        public Command.Put release() {
            return new Command.Put(Map.of(key, version), Map.of(), List.of(key));
        }
    }

    record Reserved(List<String> names) {}

    private Reservations() {}

    /** It raises the version of the aliases, so that a fence shows when every writer knows of it. */
    public static Command.Put reserve(ClusterState state, String key, Set<String> names) {
        Map<String, Long> expected = new TreeMap<>();
        Map<String, byte[]> writes = new TreeMap<>();
        writes.put(key, Wire.encode(new Reserved(List.copyOf(names))));
        AliasHistory.advance(state, writes);
        Names.takeTurn(state, expected, writes);
        return new Command.Put(expected, writes, List.of());
    }

    public static List<Reservation> all(ClusterState state) {
        return state.values(RESERVED).entrySet().stream()
                .map(entry -> new Reservation(entry.getKey(), entry.getValue().version()))
                .toList();
    }

    public static Set<String> names(ClusterState state) {
        return state.values(RESERVED).values().stream()
                .flatMap(stored -> Wire.decode(stored.bytes(), Reserved.class).names().stream())
                .collect(toUnmodifiableSet());
    }
}
