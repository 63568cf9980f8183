package dev.shardlog.index.aggregations;

import dev.shardlog.documents.values.Values;
import dev.shardlog.query.aggregations.DateRounding;
import dev.shardlog.query.aggregations.HistogramAggregation;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Which numbers an aggregation cannot tell apart. Aggregations that cut numbers alike have equal ones, however they show them. */
sealed interface Classing {
    /** Numbers with the same key are in the same buckets. It never falls as the number rises. */
    LongUnaryOperator keys(Edges edges);

    record EachValue() implements Classing {
        @Override
        public LongUnaryOperator keys(Edges edges) {
            return LongUnaryOperator.identity();
        }
    }

    record Steps(double interval, double offset, double scale) implements Classing {
        @Override
        public LongUnaryOperator keys(Edges edges) {
            HistogramAggregation histogram =
                    new HistogramAggregation(edges.column(), null, interval, offset, scale, 0, 0, 0, false);
            return number -> Values.ordered(edges.stepOf(histogram, number));
        }
    }

    record Dates(DateRounding rounding) implements Classing {
        @Override
        public LongUnaryOperator keys(Edges edges) {
            return rounding.stretches();
        }
    }

    /** @param starts the {@linkplain Edges#rounded rounded} numbers at which a span begins, or has just ended */
    record Spans(List<Long> starts) implements Classing {
        @Override
        public LongUnaryOperator keys(Edges edges) {
            long[] rising = starts.stream()
                    .mapToLong(start -> start)
                    .sorted()
                    .distinct()
                    .toArray();
            return number -> {
                int place = Arrays.binarySearch(rising, edges.rounded(number));
                return place < 0 ? ~place : place + 1L;
            };
        }
    }
}
