package dev.shardlog.index.search;

import dev.shardlog.documents.values.Values;
import dev.shardlog.query.model.Aggregation;
import dev.shardlog.query.model.Column;
import java.util.function.DoubleUnaryOperator;

/** Puts one index's numbers on the side of a bucket's edge where a {@code range} query finds them. */
final class Edges {
    private final Column column;
    private final DoubleUnaryOperator rounding;

    Edges(Column column, String index) {
        this.column = column;
        this.rounding = column.roundingIn(index);
    }

    /** A number as {@link #leastIn} and {@link #greatestIn} expect it. */
    long rounded(long number) {
        return column.isReal() ? Values.ordered(realOf(number)) : number;
    }

    long leastIn(Aggregation.Span span) {
        return column.isReal() ? Values.ordered(rounding.applyAsDouble(span.from())) : span.least();
    }

    long greatestIn(Aggregation.Span span) {
        return column.isReal() ? Values.ordered(rounding.applyAsDouble(span.to())) - 1 : span.greatest();
    }

    double stepOf(Aggregation.Histogram histogram, long number) {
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
