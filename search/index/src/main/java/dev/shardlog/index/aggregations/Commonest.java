package dev.shardlog.index.aggregations;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.LongHeap;

/** The few buckets that have the most documents, and all that tie with the last of them. It reads no key. */
final class Commonest {
    /** Each one's count and then its number, rising. */
    private final long[] ranked;

    Commonest(Counts counts, int few) {
        LongHeap greatest = new LongHeap(few);
        LongArrayList met = new LongArrayList(2 * few);
        counts.forEach((bucket, count) -> {
            greatest.insertWithOverflow(count);
            met.add((long) count << Integer.SIZE | bucket);
            return greatest.size() < few ? 1 : (int) greatest.top();
        });
        int size = 0;
        for (int i = 0; i < met.size(); i++) {
            met.buffer[size] = met.buffer[i];
            size += met.buffer[i] >>> Integer.SIZE >= greatest.top() ? 1 : 0;
        }
        this.ranked = Arrays.copyOf(met.buffer, size);
        Arrays.sort(ranked);
    }

    int size() {
        return ranked.length;
    }

    /** Rank 0 has the most. It is 0 past the last. */
    int countAt(int rank) {
        return rank < ranked.length ? (int) (ranked[ranked.length - 1 - rank] >>> Integer.SIZE) : 0;
    }

    long termBytes(Grouping grouping) {
        long bytes = 0;
        for (int rank = 0; rank < ranked.length; rank++) {
            bytes += grouping.keyOf(bucketAt(rank)).termBytes();
        }
        return bytes;
    }

    private int bucketAt(int rank) {
        return (int) ranked[ranked.length - 1 - rank];
    }

    /**
     * Visits the first few, and those that tie with the last of them.
     *
     * @param byKey whether the least keys win a tie, so that it may leave out others
     */
    void visit(int few, boolean byKey, Grouping grouping, Counts.Visitor visitor) {
        int last = countAt(few - 1);
        int above = 0;
        for (; countAt(above) > last; above++) {
            var _ = visitor.visit(bucketAt(above), countAt(above));
        }
        // Among few documents, hundreds of terms may tie, and each one's key is several waits for memory.
        int end = above;
        LongHeap best = new LongHeap(Math.max(1, few - above));
        for (; end < ranked.length && countAt(end) == last; end++) {
            best.insertWithOverflow(byKey ? -(long) grouping.prefixOf(bucketAt(end)) : 0);
        }
        for (int rank = above; rank < end; rank++) {
            if (!byKey || -(long) grouping.prefixOf(bucketAt(rank)) >= best.top()) {
                var _ = visitor.visit(bucketAt(rank), last);
            }
        }
    }
}
