package dev.shardlog.query.aggregations;

import dev.shardlog.query.aggregations.Buckets.Bucket;
import dev.shardlog.query.model.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A bucket, with what each part gave for the aggregations within it. */
final class MergedBucket {
    static final MergedBucket NOTHING = new MergedBucket();

    long documents;

    /** The sum of the errors of the parts that have this bucket, and so cannot have left it out. */
    long knownError;

    final List<List<Partial>> children = new ArrayList<>();

    /** It as a bucket whose children have the figures that an order asks for. */
    Bucket forOrdering(Key key, List<BucketOrder> order, int count) {
        List<Partial> figures = List.of();
        for (BucketOrder level : order) {
            if (level.by() == BucketOrder.By.METRIC) {
                figures = figures.isEmpty() ? new ArrayList<>(Collections.nCopies(count, Stats.NOTHING)) : figures;
                figures.set(level.child(), Stats.of(AggregationMerger.at(level.child(), children)));
            }
        }
        return new Bucket(key, documents, figures);
    }

    static Map<Key, MergedBucket> byKey(List<Partial> parts) {
        Map<Key, MergedBucket> sums = HashMap.newHashMap(
                parts.isEmpty() ? 0 : 2 * ((Buckets) parts.getFirst()).buckets().size());
        for (Partial part : parts) {
            Buckets result = (Buckets) part;
            for (Bucket bucket : result.buckets()) {
                MergedBucket sum = sums.computeIfAbsent(bucket.key(), key -> new MergedBucket());
                sum.documents += bucket.documents();
                sum.knownError += result.error();
                if (!bucket.children().isEmpty()) {
                    sum.children.add(bucket.children());
                }
            }
        }
        return sums;
    }
}
