package dev.shardlog.index.aggregations;

import org.apache.lucene.index.Term;
import org.apache.lucene.internal.hppc.IntArrayList;

/**
 * The buckets of a keyword, among the documents of a segment that were built with one term.
 *
 * @param entries each a {@link Shortcut}'s code and then a byte of count. A larger count takes several
 */
record KeptCounts(int[] entries, long sum) {
    /** An entry has room for far more, so a dictionary may grow while they are counted. */
    static final int MOST_BUCKETS = 1 << 22;

    record Key(Object numbering, Term term) {}

    static KeptCounts of(Counts counts) {
        IntArrayList entries = new IntArrayList();
        counts.forEach((bucket, count) -> {
            for (int left = count; left > 0; left -= 0xFF) {
                entries.add(Math.multiplyExact(Shortcut.FIRST + bucket, 1 << Byte.SIZE) | Math.min(left, 0xFF));
            }
            return 1;
        });
        return new KeptCounts(entries.toArray(), counts.sum());
    }

    static int codeOf(int entry) {
        return entry >>> Byte.SIZE;
    }

    static int countOf(int entry) {
        return entry & 0xFF;
    }

    long bytes() {
        return (long) Integer.BYTES * entries.length;
    }
}
