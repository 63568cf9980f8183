package dev.shardlog.index.store;

import dev.shardlog.index.sources.DocumentKey;
import dev.shardlog.index.sources.SourceFile;
import dev.shardlog.index.store.TableSegment.Place;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where keys were last seen, which saves a miss of the processor's cache for each segment that does not have them.
 * It may forget or be wrong: every hint is checked against the segment.
 *
 * <pre>
 * | the first bits of the key's hash: 29 | the segment's number, from 1: 12 | the document's: 23 |
 * </pre>
 */
final class KeyHints {
    private static final int DOC_BITS = Integer.numberOfTrailingZeros(SourceFile.MOST_DOCUMENTS);
    private static final int SEGMENT_BITS = 12;
    private static final int PLACE_BITS = SEGMENT_BITS + DOC_BITS;
    private static final int MOST_SEGMENTS = (1 << SEGMENT_BITS) - 1;

    /** A key's hint is in one of so many neighbouring slots. */
    private static final int WAYS = 8;

    /** With more, too few bits of the hash would be left to tell neighbours apart. */
    private static final int MOST_SLOTS = 1 << 25;

    /** So many reads lead from a hint to its row, each to the next. */
    private static final int DEPTH = 4;

    private final long mostSlots;

    /** By number, less one. */
    private final List<@Nullable TableSegment> segments = new ArrayList<>();

    private long[] slots = new long[WAYS];
    private int used;

    /** Keeps the compiler from leaving out what {@link #prefetch} reads. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    KeyHints(long mostBytes) {
        this.mostSlots = Math.min(MOST_SLOTS, mostBytes / Long.BYTES);
    }

    void add(TableSegment segment) {
        if (!segments.contains(null) && segments.size() < MOST_SEGMENTS) {
            segments.add(null);
        }
        segment.number = segments.indexOf(null) + 1;
        if (segment.number > 0) {
            segments.set(segment.number - 1, segment);
        }
    }

    void drop(TableSegment segment) {
        if (segment.number > 0) {
            segments.set(segment.number - 1, null);
        }
    }

    /** Null says nothing about the key. */
    @Nullable
    Place find(DocumentKey key) throws IOException {
        long hint = slots[slotOf(key.hash())];
        TableSegment segment = segmentOf(hint, key.hash());
        return segment == null ? null : segment.placeAt(docOf(hint), key);
    }

    private @Nullable TableSegment segmentOf(long hint, long hash) {
        return hint == 0 || !isFor(hint, hash) ? null : segments.get(((int) (hint >>> DOC_BITS) & MOST_SEGMENTS) - 1);
    }

    private static int docOf(long hint) {
        return (int) hint & (SourceFile.MOST_DOCUMENTS - 1);
    }

    /** Where some keys were last seen: at a number of a segment, or with no segment, nowhere. */
    record Guesses(@Nullable TableSegment[] segments, int[] docs) {}

    /** Each step is taken for all the keys before the next, so that their misses of the processor's cache overlap. */
    Guesses guess(long[] hashes) {
        long sum = 0;
        for (long hash : hashes) {
            int first = firstSlotOf(hash);
            sum += slots[first] + slots[first + WAYS - 1];
        }
        touched = sum;
        Guesses guesses = new Guesses(new TableSegment[hashes.length], new int[hashes.length]);
        for (int i = 0; i < hashes.length; i++) {
            long hint = slots[slotOf(hashes[i])];
            TableSegment segment = segmentOf(hint, hashes[i]);
            if (segment != null && docOf(hint) < segment.live.length()) {
                guesses.segments[i] = segment;
                guesses.docs[i] = docOf(hint);
            }
        }
        return guesses;
    }

    /** Brings what {@link #find} will read into that cache, in the same way. */
    void prefetch(List<DocumentKey> keys) {
        long[] hashes = new long[keys.size()];
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = keys.get(i).hash();
        }
        Guesses guesses = guess(hashes);
        long sum = 0;
        for (int depth = 0; depth < DEPTH; depth++) {
            for (int i = 0; i < hashes.length; i++) {
                TableSegment segment = guesses.segments[i];
                sum += segment == null ? 0 : segment.touch(guesses.docs[i], depth);
            }
        }
        touched = sum;
    }

    /** @param documents how many are live in all */
    void note(long hash, TableSegment segment, int doc, long documents) {
        if (segment.number == 0) {
            return;
        }
        // Deleted keys fill slots too, and are no reason to grow.
        if (Math.min(used, documents) > slots.length * 0.6 && 2L * slots.length <= mostSlots) {
            grow();
        }
        put((hash & (-1L << PLACE_BITS)) | ((long) segment.number << DOC_BITS) | doc);
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        used = 0;
        for (long hint : old) {
            if (hint != 0) {
                put(hint);
            }
        }
    }

    private void put(long hint) {
        int slot = slotOf(hint);
        used += slots[slot] == 0 ? 1 : 0;
        slots[slot] = hint;
    }

    /** The one that has this hash, or else an empty one, or else one to take over. */
    private int slotOf(long hash) {
        int first = firstSlotOf(hash);
        for (int slot = first; slot < first + WAYS; slot++) {
            if (slots[slot] == 0 || isFor(slots[slot], hash)) {
                return slot;
            }
        }
        return first + ((int) (hash >>> PLACE_BITS) & (WAYS - 1));
    }

    private int firstSlotOf(long hash) {
        return (int) (((hash >>> PLACE_BITS) * slots.length) >>> (Long.SIZE - PLACE_BITS)) & -WAYS;
    }

    private static boolean isFor(long hint, long hash) {
        return (hint ^ hash) >>> PLACE_BITS == 0;
    }
}
