package dev.shardlog.index.aggregations;

import dev.shardlog.documents.values.Values;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.model.Key;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.IOSupplier;

/** A bucket for each key, which whole stretches of numbers share: the steps of a histogram, or single values. */
final class NumberGrouping implements Grouping, Grouping.Grouper {
    private static final int USUAL_BUCKETS = 90;
    private static final int SLOTS = 256;
    private static final int BUCKET_BYTES = 64;

    private final LongUnaryOperator stretches;
    private final LongUnaryOperator keys;
    private final boolean real;
    private final double offset;
    private final double perInterval;
    private final Budget budget;
    private final LongIntHashMap buckets = new LongIntHashMap(USUAL_BUCKETS);
    private final LongArrayList keysByBucket = new LongArrayList(USUAL_BUCKETS);

    /**
     * Finding a key exactly is slow. So each slot remembers the least and the greatest number that it has seen in one stretch,
     * and all between them are in it too. A rough division picks the slot.
     */
    private final long[] least = new long[SLOTS];

    private final long[] greatest = new long[SLOTS];
    private final long[] stretchOf = new long[SLOTS];
    private final int[] bucketOf = new int[SLOTS];

    /**
     * @param stretches never falls as the number rises, and changes about once in each interval from the offset
     * @param keys gives the bucket's key for what that gives
     */
    NumberGrouping(
            LongUnaryOperator stretches,
            LongUnaryOperator keys,
            boolean real,
            double offset,
            double interval,
            Budget budget) {
        this.stretches = stretches;
        this.keys = keys;
        this.real = real;
        this.offset = offset;
        this.perInterval = 1 / interval;
        this.budget = budget;
        Arrays.fill(least, Long.MAX_VALUE);
        Arrays.fill(bucketOf, -1);
    }

    @Override
    public Grouper open(SearchedSegment segment, IOSupplier<ColumnReader> column) {
        return this;
    }

    @Override
    public Entries group(Entries entries) {
        int[] docs = entries.docs;
        long[] values = entries.values;
        int size = 0;
        int lastDoc = -1;
        int lastBucket = -1;
        long greatestKey = 0;
        for (int i = 0; i < entries.size; i++) {
            long number = values[i];
            int doc = docs[i];
            double value = real ? Values.real(number) : (double) number;
            int slot = (int) (long) Math.floor((value - offset) * perInterval) & (SLOTS - 1);
            int bucket = least[slot] <= number && number <= greatest[slot] ? bucketOf[slot] : learn(slot, number);
            if (doc != lastDoc) {
                greatestKey = Long.MIN_VALUE;
            } else if (bucket == lastBucket) {
                continue;
            } else {
                // A document's keys rise, except where clocks go back to an earlier bucket.
                greatestKey = Math.max(greatestKey, keysByBucket.get(lastBucket));
                if (keysByBucket.get(bucket) <= greatestKey && endsWith(entries, size, doc, bucket)) {
                    continue;
                }
            }
            docs[size] = doc;
            values[size++] = bucket;
            lastDoc = doc;
            lastBucket = bucket;
        }
        entries.size = size;
        return entries;
    }

    /** Whether the last document of the first {@code size} entries has this bucket. */
    private static boolean endsWith(Entries grouped, int size, int doc, int bucket) {
        for (int i = size - 1; i >= 0 && grouped.docs[i] == doc; i--) {
            if (grouped.values[i] == bucket) {
                return true;
            }
        }
        return false;
    }

    private int bucketOfKey(long key) {
        int bucket = buckets.getOrDefault(key, buckets.size());
        if (bucket == buckets.size()) {
            budget.hold(BUCKET_BYTES);
            buckets.put(key, bucket);
            keysByBucket.add(key);
        }
        return bucket;
    }

    private int learn(int slot, long number) {
        long stretch = stretches.applyAsLong(number);
        boolean same = bucketOf[slot] >= 0 && stretchOf[slot] == stretch;
        int bucket = same ? bucketOf[slot] : bucketOfKey(keys.applyAsLong(stretch));
        stretchOf[slot] = stretch;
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
    public int bucketOf(Key key) {
        return buckets.getOrDefault(key.number(), -1);
    }

    @Override
    public Key keyOf(int bucket) {
        return Key.of(keysByBucket.get(bucket));
    }
}
