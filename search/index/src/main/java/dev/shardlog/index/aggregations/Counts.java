package dev.shardlog.index.aggregations;

import static org.apache.lucene.util.BitUtil.VH_LE_LONG;

import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.matching.Budget;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The documents in each bucket of a {@link Grouping}, by <b>codes</b>. It takes one of three forms:
 *
 * <pre>
 * few buckets              an int for each
 * many buckets             the lowest byte of each count in an array, which so stays in the processor's cache even for
 *                          200,000 brands, and the rest in a map
 * far fewer documents      the map alone
 * </pre>
 */
final class Counts {
    /** The code of a document that is counted in another way. */
    static final int UNKNOWN = 0;

    /** The first of the codes for no bucket. There are several, so that counting them need not take turns. */
    static final int NONE = 1;

    static final int NONES = 16;

    /** The code of bucket 0. The others follow. */
    static final int FIRST = NONE + NONES;

    /** Of a code that can be {@linkplain #packed packed}. */
    static final int MOST_PACKED_BITS = Integer.SIZE - Byte.SIZE;

    private static final int BUCKETS_PER_DOCUMENT = 96;
    private static final int MAPPED_BYTES = 32;
    private static final int MAPPED_AT_ONCE = 32;
    private static final int MOST_WHOLE = 8192;
    private static final int WHOLE_PER_DOCUMENT = 4;
    private static final int CARRY = 1 << Byte.SIZE;
    private static final int LOW = CARRY - 1;
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private static final int LEAST_KEPT = 16 << 10;
    private static final int MOST_KEPT = 1 << 20;

    /** A new large array for each search would flush the processor's cache. */
    private static final ThreadLocal<byte @Nullable []> IDLE = new ThreadLocal<>();

    /** Returns the least count that it still wants to hear of. */
    interface Visitor {
        int visit(int bucket, int count);
    }

    /** @param entries one or more for each bucket that has documents: a code, and then a byte of its count */
    record Packed(int[] entries, long sum) {}

    private enum Form {
        WHOLE,
        LOW_BYTES,
        MAPPED
    }

    private final Grouping grouping;
    private final Budget budget;
    private final Form form;
    private final IntIntHashMap mapped;
    private byte[] low = new byte[0];
    private int[] whole = new int[0];
    private long heldBytes;

    /** With the codes of no bucket. */
    private long sum;

    Counts(Grouping grouping, long documents, Budget budget) {
        this.grouping = grouping;
        this.budget = budget;
        int size = grouping.size();
        this.form = size > BUCKETS_PER_DOCUMENT * documents
                ? Form.MAPPED
                : size <= Math.min(MOST_WHOLE, WHOLE_PER_DOCUMENT * documents) ? Form.WHOLE : Form.LOW_BYTES;
        this.mapped = new IntIntHashMap(form == Form.MAPPED ? (int) Math.min(documents, MOST_WHOLE) : 0);
    }

    void add(Entries grouped) {
        add(grouped.values, grouped.size, 0, -1, FIRST, 1);
    }

    /** Adds the code in one slot of some words, once or minus once. No count may fall below 0. */
    void addCodes(long[] words, int size, int shift, int mask, int times) {
        add(words, size, shift, mask, 0, times);
    }

    private void add(long[] words, int size, int shift, int mask, int first, int times) {
        makeRoom();
        sum += (long) times * size;
        if (form == Form.WHOLE) {
            int[] counts = whole;
            for (int i = 0; i < size; i++) {
                counts[first + ((int) (words[i] >>> shift) & mask)] += times;
            }
            return;
        }
        for (int i = 0; i < size; i++) {
            i = form == Form.MAPPED ? i : addUntilCarry(low, words, i, size, shift, mask, first, times);
            if (i < size) {
                addTo(first + ((int) (words[i] >>> shift) & mask), times);
            }
        }
    }

    /** A loop that calls nothing is compiled far better. */
    private static int addUntilCarry(
            byte[] counts, long[] words, int from, int to, int shift, int mask, int first, int times) {
        for (int i = from; i < to; i++) {
            int code = first + ((int) (words[i] >>> shift) & mask);
            int count = (counts[code] & LOW) + times;
            if (count >>> Byte.SIZE != 0) {
                return i;
            }
            counts[code] = (byte) count;
        }
        return to;
    }

    void add(int bucket, int documents) {
        makeRoom();
        sum += documents;
        addTo(FIRST + bucket, documents);
    }

    /** {@linkplain #release Releases} it. */
    Packed packed() {
        long total = sum();
        IntArrayList all = new IntArrayList((int) Math.min(sum, FIRST + grouping.size()));
        for (int code = FIRST; code < whole.length; code++) {
            pack(code, whole[code], all);
        }
        for (IntIntHashMap.IntIntCursor entry : mapped) {
            pack(entry.key, entry.value, all);
        }
        for (int first = nextEight(0, 1); first < low.length; first = nextEight(first + Long.BYTES, 1)) {
            long eight = (long) VH_LE_LONG.get(low, first);
            while (eight != 0) {
                int shift = Long.numberOfTrailingZeros(eight) & -Byte.SIZE;
                pack(first + shift / Byte.SIZE, (int) (eight >>> shift) & LOW, all);
                eight &= ~((long) LOW << shift);
            }
        }
        release();
        return new Packed(all.toArray(), total);
    }

    private static void pack(int code, int count, IntArrayList into) {
        for (int left = code < FIRST ? 0 : count; left > 0; left -= LOW) {
            into.add(code << Byte.SIZE | Math.min(LOW, left));
        }
    }

    void add(Packed more) {
        int[] packed = more.entries();
        makeRoom();
        sum += more.sum();
        if (form == Form.WHOLE) {
            int[] counts = whole;
            for (int entry : packed) {
                counts[entry >>> Byte.SIZE] += entry & LOW;
            }
            return;
        }
        for (int i = 0; i < packed.length; i++) {
            i = form == Form.MAPPED ? i : addUntilCarry(low, packed, i);
            if (i < packed.length) {
                addTo(packed[i] >>> Byte.SIZE, packed[i] & LOW);
            }
        }
    }

    private static int addUntilCarry(byte[] counts, int[] packed, int from) {
        for (int i = from; i < packed.length; i++) {
            int code = packed[i] >>> Byte.SIZE;
            int count = (counts[code] & LOW) + (packed[i] & LOW);
            if (count > LOW) {
                return i;
            }
            counts[code] = (byte) count;
        }
        return packed.length;
    }

    private void addTo(int code, int more) {
        int rest = more;
        if (form == Form.WHOLE) {
            whole[code] += more;
            return;
        }
        if (form == Form.LOW_BYTES) {
            int count = (low[code] & LOW) + more;
            low[code] = (byte) count;
            rest = count & ~LOW;
        }
        int before = mapped.size();
        if (rest != 0) {
            mapped.addTo(code, rest);
        }
        if (mapped.size() > before && before % MAPPED_AT_ONCE == 0) {
            hold((long) MAPPED_BYTES * MAPPED_AT_ONCE);
        }
    }

    private void makeRoom() {
        int size = FIRST + grouping.size();
        if (form == Form.WHOLE && whole.length < size) {
            int length = size + whole.length / 4;
            hold((long) Integer.BYTES * (length - whole.length));
            whole = Arrays.copyOf(whole, length);
        } else if (form == Form.LOW_BYTES && low.length < size) {
            int length = Math.ceilDiv(size + low.length / 4, Long.BYTES) * Long.BYTES;
            byte[] grown = low.length == 0 ? borrow(length) : Arrays.copyOf(low, length);
            hold(grown.length - low.length);
            low = grown;
        }
    }

    private static byte[] borrow(int length) {
        byte[] idle = length < LEAST_KEPT ? null : IDLE.get();
        if (idle == null || idle.length < length || idle.length > 2 * length) {
            // A dictionary keeps growing a little.
            return new byte[length < LEAST_KEPT ? length : length + length / 256 * Long.BYTES];
        }
        IDLE.remove();
        Arrays.fill(idle, (byte) 0);
        return idle;
    }

    /** Gives up its memory. It is of no more use. */
    void release() {
        if (low.length >= LEAST_KEPT && low.length <= MOST_KEPT) {
            IDLE.set(low);
        }
        low = new byte[0];
        hold(-heldBytes);
    }

    private void hold(long bytes) {
        heldBytes += bytes;
        budget.hold(bytes);
    }

    void absorb(Counts other) {
        other.forEach((bucket, count) -> {
            add(bucket, count);
            return 1;
        });
    }

    /** Empties the other buckets. */
    void retain(IntPredicate wanted) {
        IntArrayList others = new IntArrayList();
        forEach((bucket, count) -> {
            if (!wanted.test(bucket)) {
                others.add(bucket);
            }
            return 1;
        });
        for (int bucket : others.toArray()) {
            add(bucket, -of(bucket));
        }
    }

    /** Of all buckets. */
    long sum() {
        long all = sum;
        for (int code = 0; code < FIRST; code++) {
            all -= of(code - FIRST);
        }
        return all;
    }

    int of(int bucket) {
        int code = FIRST + bucket;
        return form != Form.WHOLE ? mapped.get(code) + lowOf(code) : code < whole.length ? whole[code] : 0;
    }

    private int lowOf(int code) {
        return code < low.length ? low[code] & LOW : 0;
    }

    /** Visits those that have documents. */
    void forEach(Visitor visitor) {
        int least = 1;
        for (int code = nextWhole(FIRST, least); code < whole.length; code = nextWhole(code + 1, least)) {
            least = Math.max(1, visitor.visit(code - FIRST, whole[code]));
        }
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

    private int nextWhole(int from, int least) {
        int[] counts = whole;
        for (int code = from; code < counts.length; code++) {
            if (counts[code] >= least) {
                return code;
            }
        }
        return counts.length;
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
}
