package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.Wire;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where in the log one change has ended generations of {@link Names}. A gap may take its drops, and the writes after that gap
 * still belong to the next generation. It is kept until every snapshot has the drops.
 *
 * @param generations the one that ended, by name
 * @param positions by shard. Every write of those generations lies below it, and their drops do not
 * @param dropper numbers those drops
 */
public record Deletion(
        Map<String, Integer> generations,
        long[] positions,

        @Since(value = DropBounds.LEVEL, hint = true) @Nullable
        ProducerId dropper) {
    private static final String PREFIX = ValueKey.DELETIONS.text();

    /** By their keys in the metadata, oldest first. */
    public static NavigableMap<String, Deletion> all(ClusterState state) {
        NavigableMap<String, Deletion> all = new TreeMap<>();
        state.values(PREFIX).forEach((key, stored) -> all.put(key, Wire.decode(stored.bytes(), Deletion.class)));
        return all;
    }

    /** Changes of names take turns, so at most one that was planned on a state is committed. */
    static String keyAfter(ClusterState state) {
        return PREFIX + HexFormat.of().toHexDigits(state.version());
    }

    /** Whether every shard has its drops. */
    public boolean isLogged(ClusterState state) {
        return generations.keySet().stream().noneMatch(name -> Names.isClearing(state, name));
    }
}
