package dev.shardlog.index.aggregations;

import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.DateHistogramAggregation;
import dev.shardlog.query.aggregations.DateRounding;
import dev.shardlog.query.aggregations.HistogramAggregation;
import java.io.IOException;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Computes a {@code histogram} or a {@code date_histogram}. */
final class HistogramAggregator {
    private static final int STEPS_TO_ROUND_A_DATE = 4;

    private HistogramAggregator() {}

    static Buckets run(Aggregator aggregator, DateHistogramAggregation dates, List<Aggregation> children, Matches docs)
            throws IOException {
        DateRounding rounding = dates.rounding();
        LongUnaryOperator starts = rounding.starts();
        LongUnaryOperator stretches = rounding.stretches();
        Grouping steps = new NumberGrouping(
                millis -> {
                    aggregator.budget.spend(STEPS_TO_ROUND_A_DATE);
                    return stretches.applyAsLong(millis);
                },
                starts,
                false,
                (double) starts.applyAsLong(0),
                (double) rounding.intervalMillis(),
                aggregator.budget);
        return new Bucketing(aggregator, dates.column(), dates.missing(), steps, new Classing.Dates(rounding))
                .everyBucket(children, docs);
    }

    static Buckets run(Aggregator aggregator, HistogramAggregation histogram, List<Aggregation> children, Matches docs)
            throws IOException {
        Classing classing = new Classing.Steps(histogram.interval(), histogram.offset(), histogram.scale());
        Grouping steps = new NumberGrouping(
                classing.keys(new Edges(histogram.column(), aggregator.scope.index())),
                LongUnaryOperator.identity(),
                histogram.column().isReal(),
                histogram.offset(),
                histogram.interval(),
                aggregator.budget);
        return new Bucketing(aggregator, histogram.column(), histogram.missing(), steps, classing)
                .everyBucket(children, docs);
    }
}
