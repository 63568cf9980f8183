package dev.shardlog.index.aggregations;

import dev.shardlog.documents.values.Values;
import dev.shardlog.query.aggregations.HistogramAggregation;
import dev.shardlog.query.aggregations.RangeAggregation;
import dev.shardlog.query.model.SearchColumn;
import java.util.function.DoubleUnaryOperator;

/** Puts one index's numbers on the side of a bucket's edge where a {@code range} query finds them. */
final class Edges {
    private final SearchColumn column;
    private final DoubleUnaryOperator rounding;

    Edges(SearchColumn column, String index) {
        this.column = column;
        this.rounding = column.roundingIn(index);
    }

    SearchColumn column() {
        return column;
    }

    /** A number as {@link #leastIn} and {@link #greatestIn} expect it. */
    long rounded(long number) {
        return column.isReal() ? Values.ordered(realOf(number)) : number;
    }

    long leastIn(RangeAggregation.Span span) {
        return column.isReal() ? Values.ordered(rounding.applyAsDouble(span.from())) : span.least();
    }

    long greatestIn(RangeAggregation.Span span) {
        return column.isReal() ? Values.ordered(rounding.applyAsDouble(span.to())) - 1 : span.greatest();
    }

    double stepOf(HistogramAggregation histogram, long number) {
        return histogram.stepOf(column.isReal() ? realOf(number) : roundedDown(number), rounding);
    }

    /** The value that stands in for a missing one has not been rounded yet. */
    private double realOf(long number) {
        return rounding.applyAsDouble(Values.real(number));
    }

    /** A long just below an edge must not be rounded up to it. */
    private static double roundedDown(long number) {
        double nearest = (double) number;
        return (long) nearest > number ? Math.nextDown(nearest) : nearest;
    }
}
