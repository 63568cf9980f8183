package dev.shardlog.index.aggregations;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.IntroSorter;
import org.apache.lucene.util.LongHeap;

/** The few buckets that have the most documents, and all that tie with the last of them. */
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

    /** The numbers of the first few, in order. */
    int[] first(int few, Grouping grouping, boolean greatestKeyFirst) {
        int size = Math.min(few, ranked.length);
        int end = size;
        while (end < ranked.length && countAt(end) == countAt(size - 1)) {
            end++;
        }
        Order order = new Order(end, grouping, greatestKeyFirst);
        for (int from = 0, to = 0; from < size; from = to) {
            while (to < end && countAt(to) == countAt(from)) {
                to++;
            }
            if (to - from > 1) {
                order.sortFirst(from, to, Math.min(to, size));
            }
        }
        return Arrays.copyOf(order.buckets, size);
    }

    /** Among few documents, hundreds of terms may tie, and each one's key is several waits for memory. So it goes by their prefixes. */
    private final class Order extends IntroSorter {
        final int[] buckets;
        private final long[] prefixes;
        private final Grouping grouping;
        private final boolean reversed;
        private int pivotBucket;
        private long pivotPrefix;

        Order(int size, Grouping grouping, boolean reversed) {
            this.buckets = new int[size];
            this.prefixes = new long[size];
            this.grouping = grouping;
            this.reversed = reversed;
            Arrays.setAll(buckets, Commonest.this::bucketAt);
        }

        /** Puts the first of some that tie in their places, up to {@code needed}. */
        void sortFirst(int from, int to, int needed) {
            for (int i = from; i < to; i++) {
                prefixes[i] = grouping.prefixOf(buckets[i]) ^ (reversed ? -1L : 0);
            }
            int end = to;
            if (to - from > 2 * (needed - from)) {
                LongHeap best = new LongHeap(needed - from);
                for (int i = from; i < to; i++) {
                    best.insertWithOverflow(~prefixes[i]);
                }
                end = from;
                for (int i = from; i < to; i++) {
                    if (~prefixes[i] >= best.top()) {
                        swap(end++, i);
                    }
                }
            }
            sort(from, end);
        }

        @Override
        protected void setPivot(int place) {
            pivotBucket = buckets[place];
            pivotPrefix = prefixes[place];
        }

        @Override
        protected int comparePivot(int place) {
            if (pivotPrefix != prefixes[place] || pivotBucket == buckets[place]) {
                return Long.compare(pivotPrefix, prefixes[place]);
            }
            int byKey = Integer.signum(grouping.keyOf(pivotBucket).compareTo(grouping.keyOf(buckets[place])));
            return reversed ? -byKey : byKey;
        }

        @Override
        protected void swap(int one, int other) {
            int bucket = buckets[one];
            buckets[one] = buckets[other];
            buckets[other] = bucket;
            long prefix = prefixes[one];
            prefixes[one] = prefixes[other];
            prefixes[other] = prefix;
        }
    }
}
