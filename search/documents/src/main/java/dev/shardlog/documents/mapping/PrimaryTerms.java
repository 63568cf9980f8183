package dev.shardlog.documents.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.protocol.Ack;
import dev.shardlog.runtime.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * The {@code _primary_term} that goes with a {@code _seq_no}. Positions are never reused, so within one index a seq_no needs no term.
 * But an alias can move to an index that has the document in another shard. So an index that takes or took an alias's writes answers
 * with a term of its own, which no other index accepts. So does one whose name was an alias. It lives on a loop.
 */
public final class PrimaryTerms {
    /** That of every other index. Any index accepts it, unless the write came by a name that {@linkplain AliasHistory#hasMoved has moved}. */
    public static final long PLAIN = 1;

    private static final int LEAST_OWN = 1 << 30;

    private final AliasIndex aliases;
    private final Map<String, long[]> changedAt = new HashMap<>();
    private long version = -1;
    private ToLongFunction<String> terms = index -> PLAIN;

    public PrimaryTerms(AliasIndex aliases) {
        this.aliases = aliases;
    }

    /**
     * Of an index's two terms, the one that a condition with this one has to equal. It rests on the name alone, so every replica judges
     * a condition alike, whichever state it has.
     */
    public static long toCompare(String index, long term) {
        return term < LEAST_OWN ? PLAIN : own(index);
    }

    /** It fits an int, and is no number that a program would guess. */
    public static long own(String index) {
        byte[] name = index.getBytes(UTF_8);
        return LEAST_OWN | (Bytes.crc32c(name, 0, name.length) >>> 2);
    }

    /** What each index answers with, by this state or a later one. Any thread may use the result. */
    public ToLongFunction<String> in(ClusterState state) {
        if (state.isCreated() && AliasHistory.hasChangedSince(state, version)) {
            Set<String> aliased = aliases.aliased(state);
            changedAt.clear();
            TermChange.all(state)
                    .values()
                    .forEach(change -> change.indexes().forEach(index -> changedAt.put(index, change.positions())));
            version = state.version();
            terms = index -> aliased.contains(index) ? own(index) : PLAIN;
        }
        return terms;
    }

    /** What an index answered with when it took a recent write. */
    public long at(ClusterState state, String index, Ack write) {
        long present = in(state).applyAsLong(index);
        long[] positions = changedAt.get(index);
        return positions != null && write.position() < positions[write.shard()] ? PLAIN : present;
    }
}
