package dev.shardlog.indexer.apply;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Effects;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.documents.writes.Rejection;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a shard's later writes overtake one that waits for the metadata, or that is {@linkplain Congestion costly}. Each
 * document's writes stay in order: once one is <b>skipped</b>, so are all after it. Skipped writes are not kept. They are read again
 * afterwards, and each write then has the outcome that it has on a replica which never overtook.
 *
 * <pre>
 *   all applied | some skipped | not looked at
 *           position       frontier
 * </pre>
 *
 * A write that was skipped in an outage is <b>deferred</b>: the next pass goes back for it, since its turn may lie behind a costly
 * backlog. Meanwhile the store is at no one position, so nothing may capture it. It is for the apply worker.
 */
final class Overtaking {
    private static final int ENTRY_BYTES = 128;
    private static final long NEVER = Long.MAX_VALUE;

    /** The positions from which the writes to one index are skipped: all of them, and those of some ids. */
    private static final class Skipped {
        final Map<String, Long> ids = new HashMap<>();

        /** None of its writes below this is still skipped. */
        long first;

        long all = NEVER;
        boolean deferred;

        Skipped(long first) {
            this.first = first;
        }
    }

    /** One shard's writes up to its frontier. */
    private static final class Stretch {
        final long start;
        final Map<String, Skipped> indexes = new HashMap<>();

        /** By position. They go on record in their turn. */
        final Map<Long, Rejection> rejections = new TreeMap<>();
        /** By name, its last drop that came early. Its rejections are forgotten only in its turn. */
        final Map<String, Long> drops = new HashMap<>();

        long frontier;

        /** No deferred write lies below this. */
        long deferredFrom = NEVER;

        Stretch(long start) {
            this.start = start;
            this.frontier = start;
        }

        boolean skips(LogRecord record) {
            Skipped skipped = indexes.get(record.write().index());
            return skipped != null
                    && skipped.first <= record.position()
                    && Math.min(
                                    skipped.all,
                                    skipped.ids.getOrDefault(record.write().id(), NEVER))
                            <= record.position();
        }
    }

    /** By slot. */
    private final Map<Integer, Stretch> stretches = new HashMap<>();

    /** For each of the three counts below. */
    private long mostBytes;

    private long indexBytes;
    private long idBytes;
    private long rejectionBytes;

    /** Without room for more ids or rejections it skips whole indexes, and without room for those it stops. */
    void limit(long bytes) {
        mostBytes = bytes / 3;
    }

    long bytes() {
        return indexBytes + idBytes + rejectionBytes;
    }

    boolean hasSkipped() {
        return !stretches.isEmpty();
    }

    /** That of a shard at this position. */
    long frontier(int slot, long position) {
        Stretch stretch = hasSkipped() ? stretches.get(slot) : null;
        return stretch == null ? position : stretch.frontier;
    }

    /** Where a pass goes on in a shard at this position. */
    long passFrom(int slot, long position) {
        Stretch stretch = hasSkipped() ? stretches.get(slot) : null;
        return stretch == null ? position : Math.clamp(stretch.deferredFrom, position, stretch.frontier);
    }

    boolean hasSkipped(String index) {
        return stretches.values().stream().anyMatch(stretch -> stretch.indexes.containsKey(index));
    }

    /** By the name of an index with a skipped write, for shards at these positions, the first position that it may lack. */
    Map<String, long[]> skippedFrom(long[] positions) {
        Map<String, long[]> from = new HashMap<>();
        stretches.forEach((slot, stretch) -> stretch.indexes.forEach((index, skipped) -> {
            long[] bySlot = from.computeIfAbsent(
                    index, first -> Arrays.stream(positions).map(any -> NEVER).toArray());
            bySlot[slot] = Math.max(positions[slot], skipped.first);
        }));
        return from;
    }

    /** Those of such indexes that wait for their turn, up to the first skipped write of any. */
    List<Rejection> rejections(int slot, Predicate<String> names) {
        Stretch stretch = stretches.get(slot);
        if (stretch == null) {
            return List.of();
        }
        long below = stretch.indexes.entrySet().stream()
                .filter(index -> names.test(index.getKey()))
                .mapToLong(index -> index.getValue().first)
                .min()
                .orElse(NEVER);
        return stretch.rejections.values().stream()
                .map(each -> new Rejection(
                        each.shard(), each.position(), Names.nameOf(each.index()), each.id(), each.reason()))
                .filter(each -> each.position() < below && names.test(each.index()))
                .filter(each -> each.position() > stretch.drops.getOrDefault(each.index(), -1L))
                .toList();
    }

    /** The names whose drop came early, and has not had its turn. */
    Set<String> drops(int slot) {
        Stretch stretch = stretches.get(slot);
        return stretch == null ? Set.of() : Set.copyOf(stretch.drops.keySet());
    }

    /**
     * Whether the frontier may move on. In a shard that is nearly full, the order of all writes decides which get the last places.
     *
     * @param room how many more documents the shard can hold now
     */
    boolean mayAdvance(int slot, long room) {
        Stretch stretch = stretches.get(slot);
        long writes = 1 + (stretch == null ? 0 : stretch.frontier - stretch.start);
        return indexBytes < mostBytes && room > 2 * writes;
    }

    /**
     * Applies the write at the frontier. Null if it is skipped, as the first of a stretch always is, or if it waits.
     *
     * @param patient whether this is a pass. A write that is its index's next then waits for its fields, with the frontier before it
     */
    @Nullable
    Outcome advance(int slot, Effects.ShardEffects effects, LogRecord record, boolean patient) throws IOException {
        Stretch begun = stretches.get(slot);
        if (begun != null && begun.skips(record)) {
            begun.frontier++;
            return null;
        }
        List<Rejection> rejected = new ArrayList<>();
        String index = record.write().index();
        boolean isNext = begun == null || !begun.indexes.containsKey(index);
        boolean drops = record.write().op() == Op.DROP;
        Outcome outcome = begun == null || (drops && !isNext) ? null : effects.applyEarly(record, rejected::add);
        if (outcome == null && patient && isNext && effects.mayPlanEarly(record)) {
            return null;
        }
        Stretch stretch = pass(slot, record);
        if (outcome != null && keep(stretch, record, rejected)) {
            return outcome;
        }
        Skipped skipped = skip(stretch, record);
        if (isNext && !patient) {
            skipped.deferred = true;
            stretch.deferredFrom = Math.min(stretch.deferredFrom, record.position());
        }
        return null;
    }

    /**
     * Applies the write at {@link #passFrom}, which is below the frontier, if it is deferred. Null if it is not, or if it waits for its
     * fields. One that needs its turn keeps the later ones of its index skipped.
     *
     * @param yields whether its index is costly
     */
    @Nullable
    Outcome retry(int slot, Effects.ShardEffects effects, LogRecord record, boolean yields) throws IOException {
        Stretch stretch = requireNonNull(stretches.get(slot));
        Skipped skipped = stretch.indexes.get(record.write().index());
        Outcome outcome = null;
        stretch.deferredFrom = record.position();
        if (skipped != null && skipped.deferred && stretch.skips(record)) {
            List<Rejection> rejected = new ArrayList<>();
            outcome = yields ? null : effects.applyEarly(record, rejected::add);
            if (outcome == null && !yields && effects.mayPlanEarly(record)) {
                return null;
            }
            outcome = outcome != null && keep(stretch, record, rejected) ? outcome : null;
            skipped.deferred = outcome != null;
            skipped.first = record.position() + (outcome == null ? 0 : 1);
        }
        if (++stretch.deferredFrom == stretch.frontier) {
            stretch.deferredFrom = NEVER;
            forgetRetried(stretch);
        }
        return outcome;
    }

    /** One index always stays, since that is how others tell that the store is at no one position. */
    private static void forgetRetried(Stretch stretch) {
        for (Iterator<Skipped> each = stretch.indexes.values().iterator(); each.hasNext(); ) {
            Skipped skipped = each.next();
            if (skipped.deferred && stretch.indexes.size() > 1) {
                each.remove();
            }
            skipped.deferred = false;
        }
    }

    /** Keeps what an early write leaves for its turn. False if there is no room for its rejection, which is all that it did. */
    private boolean keep(Stretch stretch, LogRecord record, List<Rejection> rejected) {
        if (!rejected.isEmpty() && rejectionBytes >= mostBytes) {
            return false;
        }
        if (record.write().op() == Op.DROP) {
            stretch.drops.put(record.write().index(), record.position());
            indexBytes += bytesOf(record.write().index());
        }
        for (Rejection rejection : rejected) {
            stretch.rejections.put(record.position(), rejection);
            rejectionBytes += bytesOf(record.write().id()) + bytesOf(rejection.reason());
        }
        return true;
    }

    /** Skips the write at the frontier, and all later ones to its index. */
    void skipIndex(int slot, LogRecord record) {
        Skipped skipped = skippedOf(pass(slot, record), record);
        skipped.all = Math.min(skipped.all, record.position());
    }

    private Stretch pass(int slot, LogRecord record) {
        Stretch stretch = stretches.computeIfAbsent(slot, first -> new Stretch(record.position()));
        stretch.frontier++;
        return stretch;
    }

    private Skipped skippedOf(Stretch stretch, LogRecord record) {
        String index = record.write().index();
        indexBytes += stretch.indexes.containsKey(index) ? 0 : bytesOf(index);
        return stretch.indexes.computeIfAbsent(index, first -> new Skipped(record.position()));
    }

    private Skipped skip(Stretch stretch, LogRecord record) {
        Write write = record.write();
        Skipped skipped = skippedOf(stretch, record);
        if (write.op() == Op.DROP || idBytes >= mostBytes) {
            skipped.all = record.position();
        } else {
            skipped.ids.put(write.id(), record.position());
            idBytes += bytesOf(write.id());
        }
        return skipped;
    }

    private static long bytesOf(String text) {
        return ENTRY_BYTES + 2L * text.length();
    }

    /** Whether a write has been applied before its turn. */
    boolean wasEarly(int slot, LogRecord record) {
        return record.position() < frontier(slot, 0)
                && !requireNonNull(stretches.get(slot)).skips(record);
    }

    /** Does what such a write has left for its turn. */
    void finish(int slot, Effects.ShardEffects effects, LogRecord record) throws IOException {
        Stretch stretch = requireNonNull(stretches.get(slot));
        stretch.drops.remove(record.write().index(), record.position());
        effects.finish(record, stretch.rejections.remove(record.position()));
    }

    /** Whether a document may lack a write below the frontier. */
    boolean holdsBack(int slot, String index, String id) {
        Stretch stretch = stretches.get(slot);
        Skipped skipped = stretch == null ? null : stretch.indexes.get(index);
        return skipped != null && (skipped.all != NEVER || skipped.ids.containsKey(id));
    }

    /** Call when a shard's position has moved. */
    void notePosition(int slot, long position) {
        if (hasSkipped() && frontier(slot, position) <= position) {
            stretches.remove(slot);
        }
        if (!hasSkipped()) {
            indexBytes = 0;
            idBytes = 0;
            rejectionBytes = 0;
        }
    }
}
