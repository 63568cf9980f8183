package dev.shardlog.documents.mapping;

import static java.util.stream.Collectors.toSet;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Wire;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The names that are about to change. Writers log no new write to a held name. A change is committed only once all of them know of its
 * hold, so from that instant none logs a write by the old meaning, whether or not it hears of the commit.
 *
 * <pre>
 * reserved/ID/NODE    the names of one request. Anyone may remove it, since the change is committed only while it is there
 * </pre>
 */
public final class Holds {
    private static final String PREFIX = ValueKey.HELD_NAMES.text();

    /** One request's hold, as it was committed. */
    public record Hold(String key, long version) {
        public boolean standsIn(ClusterState state) {
            return state.values().containsKey(key);
        }

        /** The node that serves its request. Up to 0.4.0 the key named none, and this gives the id. */
        public String node() {
            return key.substring(key.lastIndexOf('/') + 1);
        }

        public Command.Put abort() {
            return new Command.Put(Map.of(key, version), Map.of(), List.of(key));
        }
    }

    record Reserved(List<String> names) {}

    private Holds() {}

    public static String key(long id, String node) {
        return PREFIX + HexFormat.of().toHexDigits(id) + "/" + node;
    }

    /** It changes no name, so it conflicts with no other change. */
    public static Command.Put hold(String key, Set<String> names) {
        return new Command.Put(Map.of(), Map.of(key, Wire.encode(new Reserved(List.copyOf(names)))), List.of());
    }

    public static List<Hold> all(ClusterState state) {
        return state.values(PREFIX).entrySet().stream()
                .map(entry -> new Hold(entry.getKey(), entry.getValue().version()))
                .toList();
    }

    public static Set<String> names(ClusterState state) {
        return state.values(PREFIX).values().stream().flatMap(Holds::namesIn).collect(toSet());
    }

    /** The keys of the holds that have any of these names. */
    static List<String> keysOf(ClusterState state, Set<String> names) {
        return state.values(PREFIX).entrySet().stream()
                .filter(entry -> namesIn(entry.getValue()).anyMatch(names::contains))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static Stream<String> namesIn(Stored hold) {
        return Wire.decode(hold.bytes(), Reserved.class).names().stream();
    }
}
