package dev.shardlog.query.aggregations;

import dev.shardlog.runtime.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** An aggregation that has been checked against the mappings, and those within each of its buckets. Its {@code meta} is JSON for the reply. */
public record Aggregation(
        String name,
        Shape shape,
        List<Aggregation> children,
        @Nullable String meta) {
    /** The most buckets of a reply, and of one indexer's part in it. */
    public static final int MAX_BUCKETS = 65_535;

    public Aggregation(String name, Shape shape, List<Aggregation> children) {
        this(name, shape, children, null);
    }

    /** One kind of aggregation, with its options. */
    public sealed interface Shape
            permits CardinalityAggregation,
                    DateHistogramAggregation,
                    ExtendedStatsAggregation,
                    FilterAggregation,
                    FiltersAggregation,
                    GlobalAggregation,
                    HistogramAggregation,
                    MetricAggregation,
                    NestedAggregation,
                    RangeAggregation,
                    TermsAggregation,
                    TopHitsAggregation {
        /** What {@code typed_keys} puts before its name. */
        String type();

        /** How many buckets one indexer gives, as far as the request tells. With none, it cannot hold other aggregations. */
        int mostBuckets();

        /** About how many buckets {@link #merge} will write. */
        default double bucketsToWrite(List<Partial> parts) {
            return mostBuckets();
        }

        /** Adds up what the indexers found, and writes that into {@code json}. */
        void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts);
    }

    public static Failure tooManyBuckets() {
        return Failure.invalid("the aggregations need more than " + MAX_BUCKETS + " buckets, which is the limit");
    }
}
