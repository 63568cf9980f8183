package dev.shardlog.query.routing;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.runtime.Wire;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The floors: for each shard, the position that searches of an index must reflect. They live in the metadata, so they bind a
 * replica that slept through the refresh, and a search that comes through another node.
 *
 * <p>The most recently refreshed indexes have floors of their own. Older ones are merged into the common floors, which bind
 * every index, so the metadata does not grow with the number of indexes.
 */
public final class Refreshes {
    private static final String COMMON = ValueKey.COMMON_REFRESH.text();
    private static final String OF_INDEX = ValueKey.REFRESHES.text();
    private static final int MOST_INDEXES = 32;

    private Refreshes() {}

    /** By shard, for a search of the indexes with these names. */
    public static long[] floors(ClusterState state, Collection<String> indexes) {
        return highestOf(state, indexes.stream().map(OF_INDEX::concat).toList());
    }

    /** The names of those that have floors of their own. */
    public static List<String> indexes(ClusterState state) {
        return state.values(OF_INDEX).keySet().stream()
                .map(key -> key.substring(OF_INDEX.length()))
                .toList();
    }

    public static boolean hasOwnFloors(ClusterState state, String index) {
        return state.values().containsKey(OF_INDEX + index);
    }

    /** It rises with each change of any floor. */
    public static long version(ClusterState state) {
        return state.values(COMMON).values().stream()
                .mapToLong(Stored::version)
                .max()
                .orElse(0);
    }

    /** The indexes that writes to these names may have gone to. None stands for all. */
    static List<String> boundBy(ClusterState state, Collection<String> names) {
        Set<String> indexes = new TreeSet<>();
        for (String name : names) {
            Set<String> meant = AliasHistory.everMeant(state, name);
            if (meant == null) {
                return List.of();
            }
            indexes.addAll(meant);
        }
        return indexes.size() > MOST_INDEXES ? List.of() : List.copyOf(indexes);
    }

    /** By shard, the floors that a command sets for every index. It is empty if those stay. */
    static Map<Integer, Long> commonIn(Command.Put raising) {
        byte[] common = raising.writes().get(COMMON);
        long[] floors = common == null ? new long[0] : Wire.decode(common, long[].class);
        return IntStream.range(0, floors.length)
                .boxed()
                .collect(Collectors.toMap(shard -> shard, shard -> floors[shard]));
    }

    /** Raises the floors of what these names have stood for to their tails. It conflicts with another refresh. */
    static Command.Put raising(ClusterState state, Map<String, Map<Integer, Long>> tailsByName) {
        boolean bindsAll = boundBy(state, tailsByName.keySet()).isEmpty();
        Map<String, long[]> raised = new TreeMap<>();
        tailsByName.forEach((name, tails) -> {
            for (String key : bindsAll
                    ? List.of(COMMON)
                    : boundBy(state, List.of(name)).stream()
                            .map(OF_INDEX::concat)
                            .toList()) {
                long[] floors = raised.computeIfAbsent(key, first -> highestOf(state, List.of(key)));
                tails.forEach((shard, tail) -> floors[shard] = Math.max(floors[shard], tail));
            }
        });
        Map<String, byte[]> writes = new TreeMap<>();
        raised.forEach((key, floors) -> {
            if (!Arrays.equals(floors, highestOf(state, List.of(key)))) {
                writes.put(key, Wire.encode(floors));
            }
        });
        List<String> merged = bindsAll ? List.of() : oldest(state, writes.keySet());
        if (!merged.isEmpty()) {
            writes.put(COMMON, Wire.encode(highestOf(state, merged)));
        }
        Map<String, Long> expected = new TreeMap<>();
        Stream.concat(writes.keySet().stream(), merged.stream())
                .forEach(key -> expected.put(key, state.versionOf(key)));
        return new Command.Put(expected, writes, merged);
    }

    /** The keys that must go to make room for these. */
    private static List<String> oldest(ClusterState state, Set<String> written) {
        return state.values(OF_INDEX).keySet().stream()
                .filter(key -> !written.contains(key))
                .sorted(Comparator.comparingLong(state::versionOf).reversed())
                .skip(MOST_INDEXES - written.size())
                .toList();
    }

    /** The common floors count too. */
    private static long[] highestOf(ClusterState state, Collection<String> keys) {
        long[] highest = new long[state.shards().size()];
        Stream.concat(Stream.of(COMMON), keys.stream()).forEach(key -> {
            Stored stored = state.values().get(key);
            if (stored != null) {
                long[] floors = Wire.decode(stored.bytes(), long[].class);
                Arrays.setAll(highest, shard -> Math.max(highest[shard], floors[shard]));
            }
        });
        return highest;
    }
}
