package dev.shardlog.index.aggregations;

import dev.shardlog.index.matching.Window;
import org.apache.lucene.util.FixedBitSet;

/**
 * A code of four bits for each document of a segment, as a set of documents for each bit. So matches are counted by code without
 * being listed, hundreds at a time: each loop here is plain enough for the processor's vectors.
 */
final class Planes {
    /** It stands for all higher codes too, and is not counted. */
    static final int HIGH = 15;

    private static final int BITS = 4;

    private static final ThreadLocal<long[][]> SCRATCH =
            ThreadLocal.withInitial(() -> new long[2][Window.MOST_DOCS / Long.SIZE]);

    private final long[][] planes;

    Planes(int maxDoc) {
        this.planes = new long[BITS][FixedBitSet.bits2words(maxDoc)];
    }

    long bytes() {
        return (long) BITS * Long.BYTES * planes[0].length;
    }

    void set(int doc, int code) {
        long low = Math.min(HIGH, code);
        for (int bit = 0; bit < BITS; bit++) {
            long[] plane = planes[bit];
            plane[doc >> 6] = (plane[doc >> 6] & ~(1L << doc)) | (((low >> bit) & 1) << doc);
        }
    }

    /** Sets the counts of the codes up to {@link #HIGH} among a window's documents, and leaves just the high ones in it. */
    void count(Window window, int[] counts) {
        long[] all = window.words();
        int first = window.base() / Long.SIZE;
        int size = window.wordCount();
        long[] one = SCRATCH.get()[0];
        long[] other = SCRATCH.get()[1];

        // First, for each set of bits, the documents that have at least those.
        countSets(all, first, size, counts, 0);
        countSets(having(0, all, first, size, one), first, size, counts, 1);
        countSets(having(1, all, first, size, other), first, size, counts, 2);
        retain(one, other, size);
        countSets(one, first, size, counts, 3);
        having(3, having(2, one, first, size, other), first, size, all);

        for (int bit = 1; bit < HIGH; bit <<= 1) {
            for (int code = 0; code < HIGH; code++) {
                counts[code] -= (code & bit) == 0 ? counts[code | bit] : 0;
            }
        }
        counts[HIGH] = 0;
    }

    /** A loop that writes is compiled to vectors only if it reads each array at the same place. */
    private long[] having(int bit, long[] docs, int first, int size, long[] into) {
        System.arraycopy(planes[bit], first, into, 0, size);
        retain(into, docs, size);
        return into;
    }

    private static void retain(long[] docs, long[] others, int size) {
        for (int i = 0; i < size; i++) {
            docs[i] &= others[i];
        }
    }

    /** Counts some documents with each set of the two upper bits. */
    private void countSets(long[] docs, int first, int size, int[] counts, int code) {
        long any = countTwice(docs, docs, 0, planes[3], first, size);
        long withThird = countTwice(docs, planes[2], first, planes[3], first, size);
        counts[code] = (int) any;
        counts[code + 4] = (int) withThird;
        counts[code + 8] = (int) (any >>> Integer.SIZE);
        counts[code + 12] = (int) (withThird >>> Integer.SIZE);
    }

    /** How many documents are in a second set too, and in the upper half how many of those are in a third. */
    private static long countTwice(long[] docs, long[] second, int inSecond, long[] third, int inThird, int size) {
        long sums = 0;
        for (int i = 0; i < size; i++) {
            long both = docs[i] & second[inSecond + i];
            sums += Long.bitCount(both) + ((long) Long.bitCount(both & third[inThird + i]) << Integer.SIZE);
        }
        return sums;
    }
}
