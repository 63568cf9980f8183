package dev.shardlog.index.aggregations;

import dev.shardlog.documents.values.Values;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.HistogramAggregation;
import java.io.IOException;
import java.util.List;

/** Computes a {@code histogram}. */
final class HistogramAggregator {
    private HistogramAggregator() {}

    static Buckets run(Aggregator aggregator, HistogramAggregation histogram, List<Aggregation> children, Matches docs)
            throws IOException {
        Edges edges = new Edges(histogram.column(), aggregator.scope.index());
        Grouping steps = new NumberGrouping(
                number -> Values.ordered(edges.stepOf(histogram, number)),
                histogram.column().isReal(),
                histogram.offset(),
                histogram.interval(),
                aggregator.budget);
        return new Bucketing(aggregator, histogram.column(), histogram.missing(), steps).everyBucket(children, docs);
    }
}
