package dev.shardlog.query.aggregations;

import java.util.BitSet;
import java.util.List;

/**
 * What would settle the aggregations whose merged counts are in doubt.
 *
 * @param aggregations to ask for in place of the search's own
 * @param parts the places of those that must be asked
 */
public record Recount(List<Aggregation> aggregations, BitSet parts) {
    /** Asks all parts for many more buckets. */
    public static Recount thorough(List<Aggregation> aggregations, int parts) {
        BitSet all = new BitSet();
        all.set(0, parts);
        return new Recount(SpareBuckets.thorough(aggregations), all);
    }
}
