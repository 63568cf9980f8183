package dev.shardlog.index.aggregations;

import dev.shardlog.documents.values.Values;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.columns.Scale;
import dev.shardlog.index.columns.Sketch;
import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.model.Key;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.jspecify.annotations.Nullable;

/** A bucket for each stretch of numbers that share a key: the steps of a histogram, or single values. */
final class NumberGrouping implements Grouping, Grouping.Grouper {
    private static final int SLOTS = 256;
    private static final int BUCKET_BYTES = 64;

    private final LongUnaryOperator keys;
    private final boolean real;
    private final double offset;
    private final double perInterval;
    private final Budget budget;
    private final LongIntHashMap buckets = new LongIntHashMap();
    private final LongArrayList keysByBucket = new LongArrayList();

    /**
     * Finding a key exactly is slow. So each slot remembers the least and the greatest number that it has seen in one bucket,
     * and all between them are in it too. A rough division picks the slot.
     */
    private final long[] least = new long[SLOTS];

    private final long[] greatest = new long[SLOTS];
    private final int[] bucketOf = new int[SLOTS];

    /** For {@link StepShortcut}s. Null if it takes none. */
    private @Nullable Map<Scale, char[]> byGrade;

    /** @param keys never falls as the number rises, and changes about once in each interval from the offset */
    NumberGrouping(LongUnaryOperator keys, boolean real, double offset, double interval, Budget budget) {
        this.keys = keys;
        this.real = real;
        this.offset = offset;
        this.perInterval = 1 / interval;
        this.budget = budget;
        Arrays.fill(least, Long.MAX_VALUE);
        Arrays.fill(bucketOf, -1);
    }

    @Override
    public Grouper open(SearchedSegment segment, FieldReader values) {
        return this;
    }

    /** For keys that are quick to find for any number at all, and that many numbers share. */
    NumberGrouping withShortcuts() {
        byGrade = new HashMap<>();
        return this;
    }

    @Override
    public @Nullable Shortcut shortcut(SearchedSegment segment, ColumnReader values) {
        Sketch sketch = values.sketch();
        if (sketch == null || byGrade == null) {
            return null;
        }
        return new StepShortcut(this, sketch, byGrade.computeIfAbsent(sketch.scale(), first -> {
            budget.hold((long) Character.BYTES * Scale.GRADES);
            return new char[Scale.GRADES];
        }));
    }

    @Override
    public Entries group(Entries entries) {
        int[] docs = entries.docs;
        long[] values = entries.values;
        int size = 0;
        int lastDoc = -1;
        int lastBucket = -1;
        for (int i = 0; i < entries.size; i++) {
            long number = values[i];
            int doc = docs[i];
            double value = real ? Values.real(number) : (double) number;
            int slot = (int) (long) Math.floor((value - offset) * perInterval) & (SLOTS - 1);
            int bucket = least[slot] <= number && number <= greatest[slot] ? bucketOf[slot] : learn(slot, number);
            if (doc != lastDoc || bucket != lastBucket) {
                docs[size] = doc;
                values[size++] = bucket;
            }
            lastDoc = doc;
            lastBucket = bucket;
        }
        entries.size = size;
        return entries;
    }

    long keyOfNumber(long number) {
        return keys.applyAsLong(number);
    }

    /** Only for a key that some document has, since every bucket is shown. */
    int bucketOfKey(long key) {
        int bucket = buckets.getOrDefault(key, buckets.size());
        if (bucket == buckets.size()) {
            budget.hold(BUCKET_BYTES);
            buckets.put(key, bucket);
            keysByBucket.add(key);
        }
        return bucket;
    }

    private int learn(int slot, long number) {
        int bucket = bucketOfKey(keyOfNumber(number));
        boolean same = bucketOf[slot] == bucket;
        least[slot] = same ? Math.min(least[slot], number) : number;
        greatest[slot] = same ? Math.max(greatest[slot], number) : number;
        bucketOf[slot] = bucket;
        return bucket;
    }

    @Override
    public int size() {
        return buckets.size();
    }

    @Override
    public Key keyOf(int bucket) {
        return Key.of(keysByBucket.get(bucket));
    }
}
