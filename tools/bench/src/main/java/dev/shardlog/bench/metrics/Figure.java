package dev.shardlog.bench.metrics;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.stream.IntStream;

/** A measurement, in a form in which the parts of a run can be merged exactly. NaN means that nothing was measured. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
public sealed interface Figure {
    double value();

    /** Takes the same measurement from another part. */
    Figure merge(Figure other);

    /** The greatest that any part saw. */
    @WireName("Worst")
    record Worst(double value) implements Figure {
        @Override
        public Figure merge(Figure other) {
            return new Worst(Spread.worse(value, other.value()));
        }
    }

    /** The sum over the parts. */
    @WireName("Total")
    record Total(double value) implements Figure {
        @Override
        public Figure merge(Figure other) {
            return new Total(value + other.value());
        }
    }

    /** One sum divided by another. */
    @WireName("Ratio")
    record Ratio(double dividend, double divisor) implements Figure {
        @Override
        public double value() {
            return divisor == 0 ? Double.NaN : dividend / divisor;
        }

        @Override
        public Figure merge(Figure other) {
            return new Ratio(dividend + ((Ratio) other).dividend, divisor + ((Ratio) other).divisor);
        }
    }

    /** One figure divided by another, each of all parts. */
    @WireName("Relative")
    record Relative(Figure dividend, Figure divisor) implements Figure {
        @Override
        public double value() {
            // A baseline in which something never finished must not make every value look small.
            return divisor.value() == 0 || Double.isInfinite(divisor.value())
                    ? Double.NaN
                    : dividend.value() / divisor.value();
        }

        @Override
        public Figure merge(Figure other) {
            return new Relative(dividend.merge(((Relative) other).dividend), divisor.merge(((Relative) other).divisor));
        }
    }

    /** A quantile of all parts' waits together, in the worst of some periods. */
    @WireName("Quantile")
    record Quantile(double fraction, List<Spread> periods) implements Figure {
        @Override
        public double value() {
            return periods.stream()
                    .mapToDouble(period -> period.quantile(fraction))
                    .reduce(Double.NaN, Spread::worse);
        }

        @Override
        public Quantile merge(Figure other) {
            return new Quantile(
                    fraction,
                    IntStream.range(0, periods.size())
                            .mapToObj(i -> periods.get(i).plus(((Quantile) other).periods.get(i)))
                            .toList());
        }
    }
}
