package dev.shardlog.index.columns;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.BitMixer;
import org.jspecify.annotations.Nullable;

/**
 * The arrays of a {@link Column}, in the smallest shape that holds its values. A cell of 0 means no value.
 *
 * <pre>
 * a document's cell    its number, or, if few have values, its place in the hash table {@code keys}
 * a cell               the value less {@code bias}, or, if some have several, a place in {@code pool}
 * the pool from there  | count | each value less {@code bias} |
 * </pre>
 *
 * <p>One thread may change it while others read. They then get wrong values for the documents that change, but right
 * ones for the rest, and stay within the arrays.
 */
final class Cells implements ValueSource {
    /** A read ends with the document that brings it this many values. */
    static final int MOST_ENTRIES = 16_384;

    /** With more than this many of 64 documents to check, it is quicker to check them all. */
    private static final int MANY_IN_A_WORD = 16;

    private static final int SAMPLES = 256;
    private static final int RUN_STEP = 8;

    private final int @Nullable [] keys;
    private final Packed cells;
    private final @Nullable Packed pool;
    private final long bias;
    private final int usualMostValues;
    private volatile long lowest = Long.MAX_VALUE;
    private volatile long highest = Long.MIN_VALUE;
    /** Null, with no grades, unless it is plain, large and wide. Both are set before it is shared. */
    private @Nullable Scale scale;

    private char[] grades = new char[0];
    private int keysUsed;
    private int poolUsed = 1;
    private int longest;

    /**
     * @param census that of the source
     * @param growing whether to leave room, so that changes seldom need new arrays
     */
    static Cells of(Census census, ValueSource source, boolean growing) throws IOException {
        Cells cells = new Cells(census, growing);
        source.forEach(cells::put);
        if (census.isSketched(growing)) {
            cells.grade(census.maxDoc);
        }
        return cells;
    }

    private void grade(int maxDoc) {
        long[] sample = IntStream.range(0, SAMPLES)
                .mapToLong(i -> cells.get(i * (maxDoc / SAMPLES)))
                .filter(cell -> cell != 0)
                .map(cell -> cell + bias)
                .toArray();
        Scale fitting = Scale.fitting(sample.length > 1 ? sample : new long[] {lowest, highest});
        scale = fitting;
        grades = new char[maxDoc];
        for (int doc = 0; doc < maxDoc; doc++) {
            long cell = cells.get(doc);
            grades[doc] = (char) (cell == 0 ? Scale.EMPTY : fitting.gradeOf(cell + bias));
        }
    }

    @Nullable
    Sketch sketch(Undo undo) {
        return scale == null ? null : new Sketch(scale, grades, undo);
    }

    private Cells(Census census, boolean growing) {
        int places = census.places(growing);
        this.usualMostValues = census.isSparse() || census.documents == 0
                ? 0
                : (int) Math.min(census.longest, Math.ceilDiv(2 * census.entries, census.documents));
        this.keys = census.isSparse() ? new int[places] : null;
        if (census.needsPool()) {
            this.pool = new Packed(Math.toIntExact(census.poolSize(growing)), census.most(growing));
            this.cells = new Packed(places, pool.size());
        } else {
            this.pool = null;
            this.cells = new Packed(places, census.most(growing));
        }
        long spare = (pool != null ? pool : cells).most() - census.range();
        this.bias = census.least - (spare - (spare >>> 1));
    }

    long bytes() {
        return cells.bytes()
                + 2L * grades.length
                + (pool == null ? 0 : pool.bytes())
                + (keys == null ? 0 : 4L * keys.length);
    }

    /** Reads a first stretch of some documents, and returns where that ends. */
    int read(int[] docs, int from, int to, Entries into) {
        int count = to - from;
        into.reserve(count);
        // Each step is taken for all the documents before the next, so that their cache misses overlap.
        long[] found = into.values;
        if (keys == null) {
            cells.gather(docs, from, count, found);
        } else {
            for (int i = 0; i < count; i++) {
                found[i] = cells.get(placeOf(docs[from + i]));
            }
        }
        if (pool != null) {
            return from + readRuns(pool, docs, from, count, into);
        }
        if (hasNoZero(found, count)) {
            // As in most batches. These loops use the processor's vectors, which the one below cannot.
            System.arraycopy(docs, from, into.docs, 0, count);
            unbias(found, count);
            into.size = count;
            return to;
        }

        int[] having = into.docs;
        int size = 0;
        for (int i = 0; i < count; i++) {
            long cell = found[i];
            having[size] = docs[from + i];
            found[size] = cell + bias;
            size += cell == 0 ? 0 : 1;
        }
        into.size = size;
        return to;
    }

    private static boolean hasNoZero(long[] found, int count) {
        long signs = -1;
        for (int i = 0; i < count; i++) {
            signs &= found[i] | -found[i];
        }
        return signs < 0;
    }

    /** Replaces some documents' cells by their values, and returns for how many. The pool's first place counts none. */
    private int readRuns(Packed runs, int[] docs, int from, int count, Entries into) {
        Entries heads = Entries.borrow();
        heads.reserve(count);
        int[] starts = heads.docs;
        long[] lengths = heads.values;
        for (int i = 0; i < count; i++) {
            starts[i] = (int) into.values[i];
        }
        runs.gather(starts, 0, count, lengths);

        int done = 0;
        int size = 0;
        for (; done < count && size < MOST_ENTRIES; done++) {
            lengths[done] = Math.clamp(lengths[done], 0, runs.size() - starts[done] - 1);
            size += (int) lengths[done];
        }

        // Eight places are listed whether or not a document has so many values, since a branch would be mispredicted.
        Entries listed = Entries.borrow();
        listed.reserve(size + RUN_STEP);
        into.reserve(size + RUN_STEP);
        int[] places = listed.docs;
        int[] having = into.docs;
        for (int i = 0, at = 0; i < done; at += (int) lengths[i++]) {
            int doc = docs[from + i];
            for (int first = 0; first < lengths[i]; first += RUN_STEP) {
                int place = starts[i] + 1 + first;
                for (int next = 0; next < RUN_STEP; next++) {
                    having[at + first + next] = doc;
                    places[at + first + next] = place + next;
                }
            }
        }
        runs.gather(places, 0, size, into.values);
        unbias(into.values, size);
        into.size = size;

        listed.giveBack();
        heads.giveBack();
        return done;
    }

    private void unbias(long[] found, int count) {
        for (int i = 0; i < count; i++) {
            found[i] += bias;
        }
    }

    /** See {@link Column#usualMostValues}. */
    int usualMostValues() {
        return usualMostValues;
    }

    /** Whether {@link #retain} can be used. */
    boolean isPlain() {
        return keys == null && pool == null;
    }

    /** Clears the bits of the documents whose value is not in a range. The first bit stands for {@code base}. */
    void retain(long[] words, int base, int count, long from, long to) {
        long low = Math.max(from, lowest);
        long high = Math.min(to, highest);
        long least = low - bias;
        long most = high - bias;
        // Cells rise with their values, unless they wrap round between these two.
        boolean direct = low <= high && Long.compareUnsigned(least - 1, most) < 0 && cells.fits(most);
        for (int i = 0; i < count; i++) {
            int doc = base + i * Long.SIZE;
            if (direct && Long.bitCount(words[i]) > MANY_IN_A_WORD && doc <= cells.size() - Long.SIZE) {
                words[i] &= cells.within(doc, least, most);
                continue;
            }
            long failed = 0;
            for (long left = words[i]; left != 0; left &= left - 1) {
                long cell = cells.get(doc + Long.numberOfTrailingZeros(left));
                failed |= left & -left & -(Ranges.beyond(cell + bias, from, to) | (cell == 0 ? 1 : 0));
            }
            words[i] &= ~failed;
        }
    }

    private void append(int doc, long cell, Entries into) {
        if (cell == 0) {
            return;
        }
        if (pool == null) {
            into.add(doc, cell + bias);
            return;
        }
        append(pool, doc, (int) cell, pool.get((int) cell), into);
    }

    private void append(Packed runs, int doc, int start, long length, Entries into) {
        int count = Math.clamp(length, 0, runs.size() - start - 1);
        int size = into.size;
        into.reserve(size + count);
        Arrays.fill(into.docs, size, size + count, doc);
        runs.copy(start + 1, count, bias, into.values, size);
        into.size = size + count;
    }

    /** For the thread that changes it. */
    long[] get(int doc) {
        long cell = cells.get(placeOf(doc));
        if (cell == 0 || pool == null) {
            return cell == 0 ? new long[0] : new long[] {cell + bias};
        }
        Entries entries = new Entries();
        append(doc, cell, entries);
        return Arrays.copyOf(entries.values, entries.size);
    }

    /** A document that is not in the table gets the last cell, which stays 0. A free place may be taken at any time. */
    private int placeOf(int doc) {
        if (keys == null) {
            return doc;
        }
        int place = probe(keys, doc);
        return keys[place] == doc + 1 ? place : keys.length - 1;
    }

    private static int probe(int[] keys, int doc) {
        int last = keys.length - 1;
        int place = BitMixer.mixPhi(doc) & last;
        while (place == last || (keys[place] != 0 && keys[place] != doc + 1)) {
            place = (place + 1) & last;
        }
        return place;
    }

    /** Whether {@link #put} has room for these values. */
    boolean fits(int doc, long[] values) {
        if (values.length == 0) {
            return true;
        }
        if (keys != null && keysUsed >= keys.length / 2 && placeOf(doc) == keys.length - 1) {
            return false;
        }
        if (pool == null) {
            return values.length == 1 && values[0] != bias && cells.fits(values[0] - bias);
        }
        return values.length < pool.size() - poolUsed
                && pool.fits(values.length)
                && Arrays.stream(values).allMatch(value -> pool.fits(value - bias));
    }

    /** Whether {@link #put} is sure to have room for all of these. */
    boolean fits(Census coming) {
        if (coming.documents == 0) {
            return true;
        }
        Packed values = pool != null ? pool : cells;
        long least = coming.least - bias;
        long greatest = coming.greatest - bias;
        return (keys == null || keysUsed + coming.documents <= keys.length / 2)
                && Long.compareUnsigned(least, greatest) <= 0
                && values.fits(greatest)
                && (pool == null
                        ? coming.longest == 1 && least != 0
                        : coming.documents + coming.entries <= pool.size() - poolUsed && pool.fits(coming.longest));
    }

    /** About the most that new arrays would take, for these values and its own. */
    long bytesWith(Census coming) {
        Census all = new Census(coming.maxDoc);
        all.documents = keys == null ? coming.maxDoc : keysUsed;
        all.entries = pool == null ? all.documents : poolUsed;
        all.longest = longest;
        all.least = lowest;
        all.greatest = highest;
        all.add(coming);
        return all.cellBytes(true);
    }

    /** At least as many values as it has. */
    long mostEntries() {
        return pool == null ? cells.size() : poolUsed;
    }

    /** At least as many as a document has. It reads memory only if some have over so many. */
    int mostValuesOf(int doc, int few) {
        return pool == null || longest <= few ? longest : (int) pool.get((int) cells.get(placeOf(doc)));
    }

    void put(int doc, long[] values, int count) {
        if (scale != null) {
            grades[doc] = (char) (count == 0 ? Scale.EMPTY : scale.gradeOf(values[0]));
        }
        if (count == 0) {
            cells.set(placeOf(doc), 0);
            return;
        }
        if (count > longest) {
            longest = count;
        }
        if (values[0] < lowest) {
            lowest = values[0];
        }
        if (values[count - 1] > highest) {
            highest = values[count - 1];
        }
        int place = keys == null ? doc : probe(keys, doc);
        if (keys != null && keys[place] == 0) {
            keys[place] = doc + 1;
            keysUsed++;
        }
        if (pool == null) {
            cells.set(place, values[0] - bias);
            return;
        }
        int start = poolUsed;
        pool.set(poolUsed++, count);
        for (int i = 0; i < count; i++) {
            pool.set(poolUsed++, values[i] - bias);
        }
        cells.set(place, start);
    }

    /** In no order. */
    @Override
    public void forEach(Sink sink) throws IOException {
        Entries entries = new Entries();
        for (int place = 0; place < cells.size(); place++) {
            int doc = keys == null ? place : keys[place] - 1;
            entries.size = 0;
            append(doc, cells.get(place), entries);
            if (entries.size > 0) {
                sink.accept(doc, entries.values, entries.size);
            }
        }
    }
}
