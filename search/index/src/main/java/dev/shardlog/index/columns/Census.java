package dev.shardlog.index.columns;

import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;

/** What decides the shape of some values' {@link Cells}. So it tells their size before any array is made. */
public final class Census implements ValueSource.Sink {
    /** With fewer than one document in this many, a hash table is the smaller. */
    private static final int SPARSE = 32;

    /** A smaller column is read whole sooner than a {@link Sketch} is put to use. */
    private static final int LEAST_SKETCHED = 2048;

    /** The size of what no array can hold. It fits no budget, and a few such add up without overflow. */
    public static final long BOUNDLESS = Long.MAX_VALUE / 16;

    final int maxDoc;
    long documents;
    long entries;
    int longest;
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;

    Census(int maxDoc) {
        this.maxDoc = maxDoc;
    }

    static Census of(int maxDoc, ValueSource source) throws IOException {
        Census census = new Census(maxDoc);
        source.forEach(census);
        return census;
    }

    @Override
    public void accept(int doc, long[] values, int count) {
        add(count, values[0], values[count - 1]);
    }

    /** Takes in a document with so many values, which lie within two numbers. */
    void add(int count, long low, long high) {
        if (count > 0) {
            documents++;
            entries += count;
            longest = Math.max(longest, count);
            least = Math.min(least, low);
            greatest = Math.max(greatest, high);
        }
    }

    void add(Census other) {
        documents += other.documents;
        entries += other.entries;
        longest = Math.max(longest, other.longest);
        least = Math.min(least, other.least);
        greatest = Math.max(greatest, other.greatest);
    }

    public long entries() {
        return entries;
    }

    /** Unsigned. */
    long range() {
        return documents == 0 ? 0 : greatest - least;
    }

    boolean isSparse() {
        return documents < maxDoc / SPARSE;
    }

    /** With both the least and the greatest long, no number is left to mean "none". */
    boolean needsPool() {
        return longest > 1 || range() == -1;
    }

    /** @param growing whether to leave room, so that changes seldom need new arrays */
    int places(boolean growing) {
        return isSparse() ? Integer.highestOneBit((int) documents + 1) * (growing ? 8 : 4) : maxDoc;
    }

    long poolSize(boolean growing) {
        long needed = 1 + documents + entries;
        return growing ? needed + needed / 2 : needed;
    }

    /** The greatest number that a value is stored as, unsigned. */
    long most(boolean growing) {
        long range = range();
        long most = range >>> 62 != 0 ? -1 : growing ? 2 * range + 1 : range + 1;
        return needsPool() ? most | longest : most;
    }

    boolean isPlain() {
        return !isSparse() && !needsPool();
    }

    boolean isSketched(boolean growing) {
        return isPlain() && maxDoc >= LEAST_SKETCHED && Packed.widthOf(most(growing)) > Character.BYTES;
    }

    /** What {@link Cells#bytes} will be. */
    long cellBytes(boolean growing) {
        long places = places(growing);
        long beside = (isSparse() ? Integer.BYTES * places : 0) + (isSketched(growing) ? 2L * maxDoc : 0);
        int width = Packed.widthOf(most(growing));
        if (!needsPool()) {
            return beside + places * width;
        }
        long pool = poolSize(growing);
        return pool > ArrayUtil.MAX_ARRAY_LENGTH ? BOUNDLESS : beside + places * Packed.widthOf(pool) + pool * width;
    }
}
