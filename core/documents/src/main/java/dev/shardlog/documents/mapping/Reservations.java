package dev.shardlog.documents.mapping;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The free names that aliases are about to take, and the indexes that are about to be deleted. Writers log no new write to a reserved
 * name. So its requester can find out whether a name that looks free has acknowledged writes, and no writer is left to log writes that
 * a deletion would destroy after its answer.
 *
 * <pre>
 * reserved/ID    the names of one request. Anyone may remove it, since the change is committed only while it is there
 * </pre>
 */
public final class Reservations {
    public static final String RESERVED = "reserved/";

    /** What a change has to reserve. */
    public record Claim(Set<String> free, Set<String> deleted) {
        public static final Claim NONE = new Claim(Set.of(), Set.of());

        public boolean covers(Claim other) {
            return free.containsAll(other.free) && deleted.containsAll(other.deleted);
        }

        public Set<String> names() {
            return Stream.concat(free.stream(), deleted.stream()).collect(toCollection(TreeSet::new));
        }
    }

    /** One request's reservation, as it was committed. */
    public record Reservation(String key, long version) {
        public boolean standsIn(ClusterState state) {
            return state.values().containsKey(key);
        }

        public Command.Put release() {
            return new Command.Put(Map.of(key, version), Map.of(), List.of(key));
        }
    }

    record Reserved(List<String> names) {}

    private Reservations() {}

    /** It raises the version of the aliases, so that a fence shows when every writer knows of it. */
    public static Command.Put reserve(ClusterState state, String key, Set<String> names) {
        names.forEach(name -> Names.settledScope(state, name));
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
                .flatMap(Reservations::namesIn)
                .collect(toUnmodifiableSet());
    }

    /** The keys of the reservations that have any of these names. */
    static List<String> keysOf(ClusterState state, Set<String> names) {
        return state.values(RESERVED).entrySet().stream()
                .filter(entry -> namesIn(entry.getValue()).anyMatch(names::contains))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static Stream<String> namesIn(Stored reservation) {
        return Wire.decode(reservation.bytes(), Reserved.class).names().stream();
    }
}
