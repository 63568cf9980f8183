package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.matching.Budget;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** The documents in each bucket of a {@link Grouping}: in an array, unless a few documents would pay for a large one. */
final class Counts {
    private static final int BUCKETS_PER_DOCUMENT = 16;
    private static final int SPARSE_BYTES = 32;

    /** Returns the least count that it still wants to hear of. */
    interface Visitor {
        int visit(int bucket, int count);
    }

    private final Grouping grouping;
    private final Budget budget;
    private final @Nullable IntIntHashMap sparse;
    private int[] dense = new int[0];
    private long sum;

    Counts(Grouping grouping, long documents, Budget budget) {
        this.grouping = grouping;
        this.budget = budget;
        this.sparse = grouping.size() > BUCKETS_PER_DOCUMENT * documents ? new IntIntHashMap() : null;
    }

    void add(Entries grouped) {
        long[] buckets = grouped.values;
        sum += grouped.size;
        if (sparse != null) {
            int before = sparse.size();
            for (int i = 0; i < grouped.size; i++) {
                sparse.addTo((int) buckets[i], 1);
            }
            budget.hold((long) SPARSE_BYTES * (sparse.size() - before));
            return;
        }
        int[] counts = withRoom();
        for (int i = 0; i < grouped.size; i++) {
            counts[(int) buckets[i]]++;
        }
    }

    private int[] withRoom() {
        int size = grouping.size();
        if (dense.length < size) {
            int length = ArrayUtil.oversize(size, Integer.BYTES);
            budget.hold(4L * (length - dense.length));
            dense = Arrays.copyOf(dense, length);
        }
        return dense;
    }

    void absorb(Counts other) {
        sum += other.sum;
        int[] counts = sparse == null ? withRoom() : dense;
        other.forEach((bucket, count) -> {
            if (sparse != null) {
                sparse.addTo(bucket, count);
            } else {
                counts[bucket] += count;
            }
            return 1;
        });
    }

    /** Empties the other buckets. */
    void retain(IntPredicate wanted) {
        IntArrayList others = new IntArrayList();
        forEach((bucket, count) -> {
            if (!wanted.test(bucket)) {
                others.add(bucket);
                sum -= count;
            }
            return 1;
        });
        for (int bucket : others.toArray()) {
            if (sparse != null) {
                sparse.remove(bucket);
            } else {
                dense[bucket] = 0;
            }
        }
    }

    /** Of all buckets. */
    long sum() {
        return sum;
    }

    int of(int bucket) {
        return sparse != null ? sparse.get(bucket) : bucket < dense.length ? dense[bucket] : 0;
    }

    /** Visits those that have documents. */
    void forEach(Visitor visitor) {
        if (sparse != null) {
            sparse.forEach(entry -> visitor.visit(entry.key, entry.value));
        }
        int[] counts = dense;
        for (int bucket = 0, least = 1; bucket < counts.length; bucket++) {
            if (counts[bucket] >= least) {
                least = Math.max(1, visitor.visit(bucket, counts[bucket]));
            }
        }
    }
}
