package dev.shardlog.index.aggregations;

import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.aggregations.ExtendedStatsAggregation;
import dev.shardlog.query.aggregations.MetricAggregation;
import dev.shardlog.query.aggregations.Moments;
import dev.shardlog.query.aggregations.Statistic;
import dev.shardlog.query.aggregations.Stats;
import java.io.IOException;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Computes a {@code stats}, or one of its parts. */
final class MetricAggregator {
    private MetricAggregator() {}

    static Moments run(Aggregator aggregator, ExtendedStatsAggregation extended, Matches docs) throws IOException {
        MetricAggregation metric = extended.stats();
        DoubleSummaryStatistics squares = new DoubleSummaryStatistics();
        Window scratch = new Window();
        for (Matches.Part part : docs.parts()) {
            FieldReader values =
                    aggregator.open(part, metric.column(), metric.missing()).rounding();
            for (Matches.Run run : part.runs()) {
                aggregator.read(values, run, scratch, batch -> {
                    for (int i = 0; i < batch.size; i++) {
                        double value = metric.column().valueOf(batch.values[i]);
                        squares.accept(value * value);
                    }
                });
            }
        }
        return new Moments(run(aggregator, metric, docs), squares.getSum());
    }

    static Stats run(Aggregator aggregator, MetricAggregation metric, Matches docs) throws IOException {
        boolean onlyCounts = metric.statistic() == Statistic.COUNT;
        // They are added in one order, so that rounding does not depend on the threads.
        Map<Integer, DoubleSummaryStatistics> bySegment = new ConcurrentSkipListMap<>();
        aggregator.workers.run(docs.parts(), docs.count(), Window::new, (part, scratch) -> {
            FieldReader values =
                    aggregator.open(part, metric.column(), metric.missing()).rounding();
            DoubleSummaryStatistics summary = new DoubleSummaryStatistics();
            for (Matches.Run run : part.runs()) {
                aggregator.read(values, run, scratch, batch -> {
                    for (int i = 0; i < batch.size; i++) {
                        summary.accept(onlyCounts ? 0 : metric.column().valueOf(batch.values[i]));
                    }
                });
            }
            bySegment.put(part.segment().place(), summary);
        });
        DoubleSummaryStatistics sum = new DoubleSummaryStatistics();
        bySegment.values().forEach(sum::combine);
        return new Stats(sum.getCount(), sum.getMin(), sum.getMax(), sum.getSum());
    }
}
