package dev.shardlog.query.model;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** An aggregation that has been checked against the mappings, and those within each of its buckets. */
public record Aggregation(String name, Shape shape, List<Aggregation> children) {
    /** The most buckets of a reply, and of one indexer's part in it. */
    public static final int MAX_BUCKETS = 65_535;

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    public sealed interface Shape {}

    /**
     * A bucket for each value.
     *
     * @param candidates how many buckets each indexer returns at first
     * @param thoroughCandidates how many it returns if those did not settle the answer
     */
    @WireName("Terms")
    public record Terms(
            Column column,
            @Nullable Key missing,
            int size,
            int minDocuments,
            List<Order> order,
            int candidates,
            int thoroughCandidates)
            implements Shape {
        /** Whether indexers keep their most frequent terms, so that the merged counts may be too low. */
        public boolean keepsCommonest() {
            return order.getFirst().by() == Order.By.COUNT && order.getFirst().descending();
        }

        boolean canAskForMore() {
            return thoroughCandidates > candidates;
        }

        Terms withHalfTheSpares() {
            return new Terms(
                    column, missing, size, minDocuments, order, size + (candidates - size) / 2, thoroughCandidates);
        }

        /** The order of buckets, as far as it is known without their children. */
        public Comparator<Bucket> roughOrder() {
            return comparing(order.stream()
                    .takeWhile(level -> level.by() != Order.By.METRIC)
                    .toList());
        }

        static Comparator<Bucket> comparing(List<Order> levels) {
            Comparator<Bucket> all = Comparator.comparing(Bucket::key);
            for (Order level : levels.reversed()) {
                Comparator<Bucket> first = level::compare;
                all = first.thenComparing(all);
            }
            return all;
        }
    }

    /** One level of the order of terms. {@code child} and {@code figure} count only for a metric. */
    public record Order(By by, boolean descending, int child, Figure figure) {
        public enum By {
            COUNT,
            KEY,
            METRIC
        }

        int compare(Bucket one, Bucket other) {
            int rising = switch (by) {
                case COUNT -> Long.compare(one.documents(), other.documents());
                case KEY -> one.key().compareTo(other.key());
                case METRIC -> Double.compare(figureOf(one), figureOf(other));
            };
            // An average of nothing goes last either way.
            boolean undefined = by == By.METRIC && (Double.isNaN(figureOf(one)) || Double.isNaN(figureOf(other)));
            return descending && !undefined ? -rising : rising;
        }

        private double figureOf(Bucket bucket) {
            return figure.of(requireNonNull(bucket.children().get(child).summary()));
        }
    }

    /** A bucket for each span, with the span's place in the list as its key. */
    @WireName("Ranges")
    public record Ranges(Column column, @Nullable Key missing, List<Span> spans, boolean keyed) implements Shape {}

    /**
     * It includes {@code from} but not {@code to}. An open end is infinite.
     *
     * @param least the least whole number in it, exactly, which a double cannot always say; likewise {@code greatest}
     */
    public record Span(String label, double from, double to, long least, long greatest) {}

    /**
     * Buckets of equal width, each with its number of steps from the offset as its key.
     *
     * @param scale the power of ten that makes the interval and the offset whole, or 0 if they have too many digits
     * @param least where empty buckets start at the latest; infinite if it is not given, as is {@code greatest}
     */
    @WireName("Histogram")
    public record Histogram(
            Column column,
            @Nullable Key missing,
            double interval,
            double offset,
            double scale,
            int minDocuments,
            double least,
            double greatest,
            boolean keyed)
            implements Shape {
        /** Where a bucket starts, which is its key. It reckons in decimals, so three steps of 0.1 are 0.3. */
        public double edgeOf(double step) {
            double scaled = step * Math.rint(interval * scale) + Math.rint(offset * scale);
            return scale > 0 && Math.abs(scaled) < 0x1p53 ? scaled / scale : step * interval + offset;
        }

        /** The bucket between whose edges a filter finds the value. Dividing can miss it by one. */
        public double stepOf(double value, DoubleUnaryOperator rounding) {
            double step = Math.floor((value - offset) / interval);
            double start = rounding.applyAsDouble(edgeOf(step));
            double end = rounding.applyAsDouble(edgeOf(step + 1));
            return value < start ? step - 1 : value >= end && value > start ? step + 1 : step;
        }
    }

    /** One bucket, for the query in this slot of {@link Search.Scope#filters}. */
    @WireName("Filter")
    public record Filter(int slot) implements Shape {}

    /** @param figure null for all of them */
    @WireName("Metric")
    public record Metric(
            Column column, @Nullable Key missing, @Nullable Figure figure) implements Shape {}

    public enum Figure {
        COUNT,
        MIN,
        MAX,
        AVG,
        SUM;

        double of(Summary summary) {
            return switch (this) {
                case COUNT -> (double) summary.count();
                case MIN -> summary.min();
                case MAX -> summary.max();
                case AVG -> summary.sum() / summary.count();
                case SUM -> summary.sum();
            };
        }
    }

    /**
     * What some documents give for one aggregation.
     *
     * @param otherDocuments the sum of the buckets that were left out
     * @param error the most documents that a bucket which was left out can have
     * @param summary for a metric
     */
    public record Partial(
            List<Bucket> buckets,
            long otherDocuments,
            long error,
            @Nullable Summary summary) {
        public static Partial of(List<Bucket> buckets) {
            return new Partial(buckets, 0, 0, null);
        }
    }

    public record Bucket(Key key, long documents, List<Partial> children) {}

    public record Summary(long count, double min, double max, double sum) {
        static final Summary NOTHING = new Summary(0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0);

        Summary plus(Summary other) {
            return new Summary(
                    count + other.count, Math.min(min, other.min), Math.max(max, other.max), sum + other.sum);
        }
    }

    public static Failure tooManyBuckets() {
        return Failure.invalid("the aggregations need more than " + MAX_BUCKETS + " buckets, which is the limit");
    }
}
