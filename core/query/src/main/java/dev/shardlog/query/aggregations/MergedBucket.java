package dev.shardlog.query.aggregations;

import dev.shardlog.query.aggregations.Buckets.Bucket;
import dev.shardlog.query.model.Key;
import java.util.ArrayList;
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
