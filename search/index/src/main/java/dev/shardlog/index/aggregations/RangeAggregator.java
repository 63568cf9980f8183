package dev.shardlog.index.aggregations;

import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.RangeAggregation;
import java.io.IOException;
import java.util.List;

/** Computes a {@code range}. */
final class RangeAggregator {
    private RangeAggregator() {}

    static Buckets run(Aggregator aggregator, RangeAggregation ranges, List<Aggregation> children, Matches docs)
            throws IOException {
        SpanGrouping spans = new SpanGrouping(
                ranges.spans(), new Edges(ranges.column(), aggregator.scope.index()), aggregator.budget);
        return new Bucketing(aggregator, ranges.column(), ranges.missing(), spans, spans.classing())
                .everyBucket(children, docs);
    }
}
