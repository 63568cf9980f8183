package dev.shardlog.index.aggregations;

import static dev.shardlog.index.aggregations.Shortcut.FIRST;
import static dev.shardlog.index.aggregations.Shortcut.NONE;
import static dev.shardlog.index.aggregations.Shortcut.UNKNOWN;
import static org.apache.lucene.util.BitUtil.VH_LE_LONG;

import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.matching.Budget;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongHeap;

/**
 * The documents in each bucket of a {@link Grouping}, by the codes of a {@link Shortcut}. The lowest byte of each count is in an
 * array, which so stays in the processor's cache even for 200,000 brands. The rest is in a map, and so is all of it where a few
 * documents would pay for a large array.
 */
final class Counts {
    private static final int BUCKETS_PER_DOCUMENT = 128;
    private static final int MAPPED_BYTES = 32;
    private static final int BATCH = 512;
    private static final int MOST_TALLIED = 4096;
    private static final int CARRY = 1 << Byte.SIZE;
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    /** Returns the least count that it still wants to hear of. */
    interface Visitor {
        int visit(int bucket, int count);
    }

    private final Grouping grouping;
    private final Budget budget;
    private final boolean sparse;
    private final IntIntHashMap mapped = new IntIntHashMap();
    private byte[] low = new byte[0];
    /** Whole counts of few buckets, which need no check for a carry. */
    private int[] tally = new int[0];

    private int[] codes = new int[0];
    private int[] unknown = new int[0];

    /** With the documents that a shortcut has found in no bucket. */
    private long sum;

    Counts(Grouping grouping, long documents, Budget budget) {
        this.grouping = grouping;
        this.budget = budget;
        this.sparse = grouping.size() > BUCKETS_PER_DOCUMENT * documents;
    }

    void add(Entries grouped) {
        long[] buckets = grouped.values;
        byte[] counts = withRoom();
        for (int i = 0, size = grouped.size; i < size; i++) {
            addOne(counts, FIRST + (int) buckets[i]);
        }
        sum += grouped.size;
    }

    /** Counts the documents that a shortcut knows, and hands on the others. Nothing may be read until {@link #finish}. */
    void add(int[] docs, int count, Shortcut shortcut, Matches.Listed others) throws IOException {
        unknown = ArrayUtil.growNoCopy(unknown, 2 * BATCH);
        int left = 0;
        for (int from = 0; from < count; from += BATCH) {
            int size = Math.min(BATCH, count - from);
            switch (shortcut) {
                case Shortcut.Single single -> {
                    codes = ArrayUtil.growNoCopy(codes, BATCH);
                    single.codesOf(docs, from, size, codes);
                    left = !sparse && grouping.size() <= MOST_TALLIED
                            ? tallyCodes(docs, from, size, left)
                            : addCodes(docs, from, size, left);
                }
                case SeveralTermsShortcut several -> {
                    left = several.read(docs, from, size, unknown, left);
                    several.count(tallyWithRoom());
                }
            }
            if (left >= (from + size < count ? BATCH : 1)) {
                others.accept(unknown, left);
                left = 0;
            }
        }
    }

    /** Returns how many documents are unknown, with those that were before. */
    private int tallyCodes(int[] docs, int from, int size, int before) {
        int[] counts = tallyWithRoom();
        int[] batch = codes;
        for (int i = 0; i < size; i++) {
            counts[batch[i]]++;
        }
        int left = before;
        for (int i = 0, end = before + counts[UNKNOWN]; left < end; i++) {
            unknown[left] = docs[from + i];
            left += batch[i] == UNKNOWN ? 1 : 0;
        }
        counts[UNKNOWN] = 0;
        return left;
    }

    /** The same in bytes. */
    private int addCodes(int[] docs, int from, int size, int before) {
        byte[] counts = withRoom();
        int[] batch = codes;
        int left = before;
        for (int i = 0; i < size; i++) {
            i = sparse ? i : addPlain(counts, batch, i, size);
            if (i < size && batch[i] == UNKNOWN) {
                unknown[left++] = docs[from + i];
            } else if (i < size) {
                addOne(counts, batch[i]);
            }
        }
        sum += size - (left - before);
        return left;
    }

    /** Stops at a code that would carry, as the unknown one always would. A loop that calls nothing is compiled far better. */
    private static int addPlain(byte[] counts, int[] codes, int from, int to) {
        counts[UNKNOWN] = -1;
        for (int i = from; i < to; i++) {
            int count = counts[codes[i]] + 1;
            if (count == 0) {
                return i;
            }
            counts[codes[i]] = (byte) count;
        }
        return to;
    }

    private int[] tallyWithRoom() {
        int size = FIRST + grouping.size();
        if (tally.length < size) {
            int length = size + tally.length / 4;
            budget.hold((long) Integer.BYTES * (length - tally.length));
            tally = Arrays.copyOf(tally, length);
        }
        return tally;
    }

    /** Call it after the last document. */
    void finish() {
        for (int code = FIRST; code < tally.length; code++) {
            if (tally[code] > 0) {
                sum += tally[code];
                addMany(code, tally[code]);
            }
        }
        tally = new int[0];
    }

    private void addMany(int code, int more) {
        int both = more + lowOf(code);
        if (!sparse) {
            (code < low.length ? low : withRoom())[code] = (byte) both;
        }
        map(code, both - lowOf(code));
    }

    private void addOne(byte[] counts, int code) {
        if (sparse) {
            map(code, 1);
        } else if (++counts[code] == 0) {
            map(code, CARRY);
        }
    }

    private void map(int code, int more) {
        if (more > 0 && mapped.addTo(code, more) == more) {
            budget.hold(MAPPED_BYTES);
        }
    }

    private byte[] withRoom() {
        int size = FIRST + grouping.size();
        if (!sparse && low.length < size) {
            int length = Math.ceilDiv(size + low.length / 4, Long.BYTES) * Long.BYTES;
            budget.hold(length - low.length);
            low = Arrays.copyOf(low, length);
        }
        return low;
    }

    void absorb(Counts other) {
        sum += other.sum();
        other.forEach((bucket, count) -> {
            addMany(FIRST + bucket, count);
            return 1;
        });
    }

    /** Empties the other buckets. */
    void retain(IntPredicate wanted) {
        IntArrayList others = new IntArrayList();
        forEach((bucket, count) -> {
            if (!wanted.test(bucket)) {
                others.add(FIRST + bucket);
                sum -= count;
            }
            return 1;
        });
        for (int code : others.toArray()) {
            mapped.remove(code);
            if (!sparse) {
                low[code] = 0;
            }
        }
    }

    /** Of all buckets. */
    long sum() {
        return sum - mapped.get(NONE) - lowOf(NONE);
    }

    int of(int bucket) {
        return mapped.get(FIRST + bucket) + lowOf(FIRST + bucket);
    }

    private int lowOf(int code) {
        return code < low.length ? Byte.toUnsignedInt(low[code]) : 0;
    }

    /** Visits those that have documents. */
    void forEach(Visitor visitor) {
        int least = 1;
        for (IntIntHashMap.IntIntCursor entry : mapped) {
            int count = entry.value + lowOf(entry.key);
            if (entry.key >= FIRST && count >= least) {
                least = Math.max(1, visitor.visit(entry.key - FIRST, count));
            }
        }

        for (int first = nextEight(0, least); first < low.length; first = nextEight(first + Long.BYTES, least)) {
            for (int code = Math.max(FIRST, first); code < first + Long.BYTES; code++) {
                if (lowOf(code) >= least && !mapped.containsKey(code)) {
                    least = Math.max(1, visitor.visit(code - FIRST, lowOf(code)));
                }
            }
        }
    }

    /** Passes over bytes, eight at a time, that are all below a count. */
    private int nextEight(int from, int least) {
        byte[] counts = low;
        long lacking = (0x80 - Math.min(least, 0x80)) * EACH_BYTE;
        for (int first = from; least < CARRY && first < counts.length; first += Long.BYTES) {
            long eight = (long) VH_LE_LONG.get(counts, first);
            if (((eight | (eight + lacking)) & HIGH_BITS) != 0) {
                return first;
            }
        }
        return counts.length;
    }

    /**
     * Visits the few that have the most documents, and those that tie with the last of them.
     *
     * @param byKey whether the least keys win a tie, so that it may leave out others
     */
    void forCommonest(int few, boolean byKey, Visitor visitor) {
        LongHeap greatest = new LongHeap(few);
        IntArrayList candidates = new IntArrayList();
        forEach((bucket, count) -> {
            greatest.insertWithOverflow(count);
            candidates.add(bucket);
            return greatest.size() < few ? 1 : (int) greatest.top();
        });
        // Among few documents, hundreds of terms may tie, and each one's key is several waits for memory.
        LongHeap best = new LongHeap(few);
        long[] ranks = new long[candidates.size()];
        for (int i = 0; i < ranks.length; i++) {
            int count = of(candidates.get(i));
            if (count >= greatest.top()) {
                ranks[i] = ((long) count << Integer.SIZE)
                        + Integer.MAX_VALUE
                        - (byKey ? grouping.prefixOf(candidates.get(i)) : 0);
                best.insertWithOverflow(ranks[i]);
            }
        }
        for (int i = 0; i < ranks.length; i++) {
            if (ranks[i] >= best.top()) {
                var _ = visitor.visit(candidates.get(i), (int) (ranks[i] >>> Integer.SIZE));
            }
        }
    }
}
