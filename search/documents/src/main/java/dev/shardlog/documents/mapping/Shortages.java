package dev.shardlog.documents.mapping;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stretches of one shard's log that came when the cluster had no room for more indexes, or for more fields.
 *
 * <p>Room comes back when an index is deleted, so a replica that reads a write later cannot tell from the mappings that it
 * was refused. The first replica to find no room therefore commits that: the writes of a stretch may use only what the
 * metadata held at some version. The commit conflicts if anything has been added since that version. So a state either has
 * the stretch, or has nothing that its writes may not use, and every replica gives them the same outcome.
 *
 * <p>A stretch of the same kind keeps new fields from a write that its own would reject.
 */
public record Shortages(List<Stretch> stretches) {
    /** The answer of {@link #asOf} for a write that may use everything. */
    public static final long NONE = Long.MAX_VALUE;

    public static final Shortages EMPTY = new Shortages(List.of());

    /** The reason of a refusal for lack of indexes. */
    public static final String OF_INDEXES = "the cluster has " + Capacity.MAX_INDEXES + " indexes, which is the limit";

    private static final String PREFIX = ValueKey.SHORTAGES.text();

    /** Their names are stored. */
    public enum Kind {
        INDEXES,
        FIELDS
    }

    /**
     * Positions {@code from} (included) to {@code to} (excluded), and the version of the metadata that they may use.
     *
     * @param mostFields the cluster's limit at that version; 0 before 0.7.0
     */
    public record Stretch(long from, long to, long asOf, long mostFields) {}

    /** The reason of a refusal for lack of fields. */
    static String ofFields(long mostFields) {
        String over =
                "the cluster's indexes would have more than " + mostFields + " fields together, which is the limit";
        return mostFields < Capacity.MAX_FIELDS
                ? over + " with its smallest writer or indexer; delete an index, or give that node a larger heap"
                : over + "; delete an index";
    }

    public static boolean anyIn(ClusterState state) {
        String first = state.values().ceilingKey(PREFIX);
        return first != null && first.startsWith(PREFIX);
    }

    public static Shortages of(ClusterState state, Kind kind, int shard) {
        Stored stored = state.values().get(keyOf(kind, shard));
        return stored == null ? EMPTY : Wire.decode(stored.bytes(), Shortages.class);
    }

    /** The version of the metadata that the write at this position may use, or {@link #NONE}. */
    public long asOf(long position) {
        Stretch stretch = stretchAt(position);
        return stretch == null ? NONE : stretch.asOf();
    }

    /** Why a write in a stretch gets no new field. It is the same whenever it is asked. */
    public String whyNoFields(long position) {
        long mostFields = requireNonNull(stretchAt(position)).mostFields();
        return ofFields(mostFields == 0 ? Capacity.MAX_FIELDS : mostFields);
    }

    private @Nullable Stretch stretchAt(long position) {
        for (int i = stretches.size() - 1; i >= 0 && position < stretches.get(i).to(); i--) {
            if (position >= stretches.get(i).from()) {
                return stretches.get(i);
            }
        }
        return null;
    }

    /** Adds a stretch to a command, and forgets those that have left the log. Its shard has applied all before it. */
    static void declare(
            ClusterState state,
            Kind kind,
            int shard,
            long from,
            long to,
            long mostFields,
            Map<String, Long> expected,
            Map<String, byte[]> writes) {
        List<Stretch> all = new ArrayList<>(of(state, kind, shard).stretches());
        all.removeIf(stretch -> stretch.to() <= state.shard(shard).chain().head());
        // Creating or deleting an index takes the turn of names, so a replica that has not heard of that commits
        // nothing.
        Map<String, Long> turns = new TreeMap<>();
        Names.takeTurn(state, turns, new TreeMap<>());
        long changedAt = kind == Kind.INDEXES ? Collections.max(turns.values()) : state.versionOf(Mappings.TURN);
        if (kind == Kind.FIELDS) {
            turns.put(Mappings.TURN, changedAt);
        }
        // A replay may find no room for a write that 0.2.0 skipped, behind the stretches of another replica.
        int place = (int) all.stream().filter(stretch -> stretch.from() <= from).count();
        long end = place < all.size() ? Math.min(to, all.get(place).from()) : to;
        // While nothing is added, the writes between two stretches could use no more than those in them.
        Stretch before = place == 0 ? null : all.get(place - 1);
        if (before != null && before.asOf() >= changedAt) {
            all.set(
                    place - 1,
                    new Stretch(before.from(), Math.max(before.to(), end), before.asOf(), before.mostFields()));
        } else {
            all.add(place, new Stretch(from, end, state.version(), mostFields));
        }
        expected.putAll(turns);
        expected.put(keyOf(kind, shard), state.versionOf(keyOf(kind, shard)));
        writes.put(keyOf(kind, shard), Wire.encode(new Shortages(all)));
    }

    private static String keyOf(Kind kind, int shard) {
        return PREFIX + kind.name().toLowerCase(Locale.ROOT) + "/" + shard;
    }
}
