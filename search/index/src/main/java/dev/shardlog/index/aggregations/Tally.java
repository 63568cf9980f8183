package dev.shardlog.index.aggregations;

import org.apache.lucene.internal.hppc.IntCursor;

/**
 * Some documents of one segment, and the sum of their {@link TermRows}. Those rows never change, so it stays right whatever becomes
 * of the documents: the counts of any matches are the tally's, less the rows of its documents that do not match, plus those of the
 * matches that it lacks.
 */
final class Tally {
    /** Reading a row costs about as much as adding this many counts. */
    private static final int COUNTS_PER_ROW = 8;

    private final RowLayout layout;
    private final long[] docs;
    private final int size;

    /** For each facet. */
    private final Counts.Packed[] counts;

    private final int entries;

    /**
     * @param docs which it keeps, less those whose rows are unknown
     * @param empty for each facet
     */
    Tally(TermRows rows, long[] docs, int maxDoc, Counts[] empty) {
        RowReader reader = new RowReader(rows, null);
        reader.count(docs, maxDoc, 1, empty);
        for (IntCursor doc : reader.unknown) {
            docs[doc.value >> 6] &= ~(1L << doc.value);
        }
        this.layout = rows.layout;
        this.docs = docs;
        this.size = shared(docs);
        this.counts = new Counts.Packed[empty.length];
        int all = 0;
        for (int facet = 0; facet < empty.length; facet++) {
            counts[facet] = empty[facet].packed();
            all += counts[facet].entries().length;
        }
        this.entries = all;
    }

    long bytes() {
        return 512 + (long) Long.BYTES * docs.length + (long) Integer.BYTES * entries;
    }

    /** Rows that were evicted and built again may leave out other facets. */
    boolean isOf(TermRows rows) {
        return layout.equals(rows.layout);
    }

    int size() {
        return size;
    }

    /** How many of its documents are among some of the segment's. */
    int shared(long[] others) {
        long[] own = docs;
        long count = 0;
        for (int i = 0; i < own.length; i++) {
            count += Long.bitCount(own[i] & others[i]);
        }
        return (int) count;
    }

    /**
     * Counts those of some documents that it has and clears their bits, unless reading their rows would be cheaper.
     *
     * @param scratch as long as the bits
     * @return how many it has counted
     */
    int take(long[] wanted, long[] scratch, int maxDoc, RowReader reader, Counts[] into) {
        int shared = shared(wanted);
        if (shared - (size - shared) <= entries / COUNTS_PER_ROW) {
            return 0;
        }
        long[] own = docs;
        for (int i = 0; i < own.length; i++) {
            scratch[i] = own[i] & ~wanted[i];
        }
        for (int i = 0; i < own.length; i++) {
            wanted[i] &= ~own[i];
        }
        for (int facet = 0; facet < into.length; facet++) {
            into[facet].add(counts[facet]);
        }
        if (shared < size) {
            reader.count(scratch, maxDoc, -1, into);
        }
        return shared;
    }
}
