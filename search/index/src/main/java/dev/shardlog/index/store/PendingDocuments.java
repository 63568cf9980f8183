package dev.shardlog.index.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.index.sources.DocumentKey;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.RowMark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.internal.hppc.IntLongHashMap;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The documents whose present text is in no segment yet, oldest first. */
final class PendingDocuments {
    /** The {@link Pending#since} of a note, which no search waits for. */
    static final long NEVER = Long.MAX_VALUE;

    private static final int OVERHEAD_BYTES = 256;
    private static final int FILTER_BITS = 1 << 16;

    static final class Pending {
        final DocumentKey key;
        final int shard;
        private final String scope;
        /** Its index's name. */
        final String index;

        Row row;
        byte[] text;

        /** Views show every write to the document below this position. */
        long since;

        /** What indexing it takes. Null if it has not been tried. */
        @Nullable
        Cost cost;

        /** Whether a job is indexing this text. */
        boolean frozen;

        /** True only if it is certain that views show no state of it. */
        boolean unseen;

        /** The segment and the number at which views showed it when it became pending, if that is known. It may have moved. */
        @Nullable
        String shownIn;

        int shownAt;

        /** Its neighbours among those of its scope and shard. */
        private @Nullable Pending earlier;

        private @Nullable Pending later;

        private Pending(DocumentKey key, Row row, byte[] text, long since) {
            this.key = key;
            this.shard = row.shard();
            this.scope = row.scope();
            this.index = Names.nameOf(scope);
            this.row = row;
            this.text = text;
            this.since = since;
        }

        long bytes() {
            return (long) OVERHEAD_BYTES + row.bytes().length + text.length;
        }

        long excess() {
            return cost == null ? 0 : Math.max(0, cost.excess((long) row.bytes().length + text.length));
        }
    }

    private final Map<DocumentKey, Pending> byKey = new LinkedHashMap<>();

    /** By the first half of their keys' hashes. Of those that share it, it may have any or none. */
    private final IntObjectHashMap<Pending> byHash = new IntObjectHashMap<>();

    /** Has a bit for each key, and some more. Most writes are to no pending document, and this tells so without a miss of the cache. */
    private final FixedBitSet maybe = new FixedBitSet(FILTER_BITS);

    /** By scope and shard, the latest document, which leads to the others. */
    private final Map<String, IntObjectHashMap<Pending>> latest = new HashMap<>();

    /** By index and shard, the least {@link Pending#since}. */
    private final Map<String, IntLongHashMap> oldest = new HashMap<>();

    private boolean oldestIsStale;
    private long bytes;
    private long frozenBytes;
    private long excess;

    @Nullable
    Pending get(DocumentKey key) {
        return maybe.get(bitOf(key.hash())) ? byKey.get(key) : null;
    }

    /** One whose present row has this mark. Null says nothing. */
    @Nullable
    Pending withMark(RowMark mark) {
        Pending found = maybe.get(bitOf(mark.keyHash())) ? byHash.get(halfOf(mark.keyHash())) : null;
        return found != null && mark.isOf(found.row) ? found : null;
    }

    private static int halfOf(long hash) {
        return (int) (hash >>> Integer.SIZE);
    }

    private static int bitOf(long hash) {
        return halfOf(hash) & (FILTER_BITS - 1);
    }

    Collection<Pending> all() {
        return byKey.values();
    }

    /** Oldest first. It takes no time for those of other scopes and shards. */
    List<Pending> of(String scope, int shard) {
        List<Pending> found = new ArrayList<>();
        IntObjectHashMap<Pending> byShard = latest.get(scope);
        for (Pending each = byShard == null ? null : byShard.get(shard); each != null; each = each.earlier) {
            found.add(each);
        }
        return found.reversed();
    }

    Pending add(DocumentKey key, Row row, byte[] text, long since) {
        Pending pending = new Pending(key, row, text, since);
        Pending replaced = byKey.put(key, pending);
        if (replaced != null) {
            unlink(replaced);
        }
        byHash.put(halfOf(key.hash()), pending);
        maybe.set(bitOf(key.hash()));
        Pending earlier = latest.computeIfAbsent(pending.scope, first -> new IntObjectHashMap<>())
                .put(pending.shard, pending);
        if (earlier != null) {
            pending.earlier = earlier;
            earlier.later = pending;
        }
        count(pending, 1);
        noteSince(pending);
        return pending;
    }

    private void noteSince(Pending pending) {
        if (pending.since < oldestBeside(pending)) {
            oldest.computeIfAbsent(pending.index, first -> new IntLongHashMap()).put(pending.shard, pending.since);
        }
    }

    private long oldestBeside(Pending pending) {
        IntLongHashMap byShard = oldest.get(pending.index);
        return byShard == null ? NEVER : byShard.getOrDefault(pending.shard, NEVER);
    }

    /** @param text null if it is the same */
    void change(Pending pending, Row row, byte @Nullable [] text) {
        count(pending, -1);
        pending.row = row;
        if (text != null) {
            pending.text = text;
            pending.frozen = false;
        }
        count(pending, 1);
    }

    void setCost(Pending pending, @Nullable Cost cost) {
        count(pending, -1);
        pending.cost = cost;
        count(pending, 1);
    }

    void freeze(Pending pending) {
        pending.frozen = true;
        frozenBytes += pending.bytes();
    }

    void remove(Pending pending) {
        byKey.remove(pending.key);
        byHash.remove(halfOf(pending.key.hash()));
        unlink(pending);
        count(pending, -1);
        noteLeaving(pending);
    }

    private void unlink(Pending pending) {
        Pending earlier = pending.earlier;
        Pending later = pending.later;
        if (earlier != null) {
            earlier.later = later;
        }
        if (later != null) {
            later.earlier = earlier;
        } else {
            IntObjectHashMap<Pending> byShard = requireNonNull(latest.get(pending.scope));
            if (earlier != null) {
                byShard.put(pending.shard, earlier);
            } else if (byShard.remove(pending.shard) != null && byShard.isEmpty()) {
                latest.remove(pending.scope);
            }
        }
        pending.earlier = null;
        pending.later = null;
    }

    /** Notes that views show more of its writes, though not the last. */
    void showUpTo(Pending pending, long position) {
        noteLeaving(pending);
        pending.since = position;
    }

    private void noteLeaving(Pending pending) {
        oldestIsStale |= pending.since != NEVER && pending.since <= oldestBeside(pending);
    }

    private void count(Pending pending, int sign) {
        bytes += sign * pending.bytes();
        excess += sign * pending.excess();
        frozenBytes += pending.frozen ? sign * pending.bytes() : 0;
    }

    /** By index, for each of these shards, a position below which views show every write. It moves on only by a {@link #recount}. */
    Map<String, long[]> firstUnshown(List<Integer> shards) {
        Map<String, long[]> first = new HashMap<>();
        oldest.forEach((index, byShard) -> {
            long[] positions = new long[shards.size()];
            Arrays.setAll(positions, slot -> byShard.getOrDefault(shards.get(slot), NEVER));
            first.put(index, positions);
        });
        return first;
    }

    /** These positions, or where it is lower, the first that some index does not show. */
    static long[] shownBelow(long[] applied, Map<String, long[]> unshown) {
        long[] whole = applied.clone();
        unshown.values().forEach(first -> Arrays.setAll(whole, slot -> Math.min(whole[slot], first[slot])));
        return whole;
    }

    void recount() {
        if (oldestIsStale) {
            oldestIsStale = false;
            oldest.clear();
            maybe.clear();
            for (Pending each : byKey.values()) {
                noteSince(each);
                maybe.set(bitOf(each.key.hash()));
            }
        }
    }

    long bytes() {
        return bytes;
    }

    /** See {@link Cost#excess}. */
    long excess() {
        return excess;
    }

    long unfrozenBytes() {
        return bytes - frozenBytes;
    }
}
