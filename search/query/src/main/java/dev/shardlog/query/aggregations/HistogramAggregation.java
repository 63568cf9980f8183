package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.math.BigDecimal;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Buckets of equal width, each with its number of steps from the offset as its key.
 *
 * @param scale the power of ten that makes the interval and the offset whole, or 0 if they have too many digits
 * @param least where empty buckets start at the latest; infinite if it is not given, as is {@code greatest}
 */
@WireName("Histogram")
public record HistogramAggregation(
        SearchColumn column,
        @Nullable Key missing,
        double interval,
        double offset,
        double scale,
        int minDocuments,
        double least,
        double greatest,
        boolean keyed)
        implements Aggregation.Shape {
    private static final int MOST_DECIMALS = 12;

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

    static HistogramAggregation parse(AggregationParser parser, JsonNode body) {
        Json.allow(
                "histogram",
                body,
                "field",
                "missing",
                "interval",
                "offset",
                "min_doc_count",
                "extended_bounds",
                "keyed",
                "order");
        if (body.has("order") && !body.get("order").equals(Json.object().put("_key", "asc"))) {
            Unsupported.refuse("[order] is not supported in [histogram], except by rising [_key]");
        }
        SearchColumn column = parser.numbersOf("histogram", body, false);
        double interval = Json.number(body, "interval", 0);
        if (interval <= 0) {
            throw Failure.invalid("[interval] of [histogram] must be more than 0");
        }
        JsonNode bounds = body.has("extended_bounds") ? body.get("extended_bounds") : Json.object();
        Json.allow("extended_bounds", bounds, "min", "max");
        double least = Json.number(bounds, "min", Double.POSITIVE_INFINITY);
        double greatest = Json.number(bounds, "max", Double.NEGATIVE_INFINITY);
        if (Double.isFinite(least) && Double.isFinite(greatest) && least > greatest) {
            throw Failure.invalid("[min] of [extended_bounds] is more than its [max]");
        }
        double offset = Json.number(body, "offset", 0);
        int decimals = Math.max(
                BigDecimal.valueOf(interval).scale(), BigDecimal.valueOf(offset).scale());
        return new HistogramAggregation(
                column,
                AggregationParser.missingOf(column, body),
                interval,
                offset,
                decimals > 0 && decimals <= MOST_DECIMALS ? Math.pow(10, decimals) : 0,
                Json.count(body, "min_doc_count", 0),
                least,
                greatest,
                Json.flag(body, "keyed", false));
    }

    @Override
    public String type() {
        return "histogram";
    }

    @Override
    public int mostBuckets() {
        return 1;
    }

    /** It can grow from nothing, up to the bounds that it is extended to. */
    @Override
    public double bucketsToWrite(List<Partial> parts) {
        DoubleSummaryStatistics steps = new DoubleSummaryStatistics();
        DoubleStream.of(least, greatest)
                .filter(Double::isFinite)
                .forEach(bound -> steps.accept(stepOf(bound, DoubleUnaryOperator.identity())));
        Buckets.among(parts)
                .flatMap(part -> part.buckets().stream())
                .forEach(bucket -> steps.accept(Values.real(bucket.key().number())));
        return Math.max(0, steps.getMax() - steps.getMin());
    }

    @Override
    public void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts) {
        NavigableMap<Key, MergedBucket> sums = new TreeMap<>(MergedBucket.byKey(parts));
        if (minDocuments == 0) {
            double first = stepOf(least, DoubleUnaryOperator.identity());
            double last = stepOf(greatest, DoubleUnaryOperator.identity());
            if (!sums.isEmpty()) {
                first = Math.min(first, Values.real(sums.firstKey().number()));
                last = Math.max(last, Values.real(sums.lastKey().number()));
            }
            if (last - first >= Aggregation.MAX_BUCKETS || Double.isNaN(last - first)) {
                throw Aggregation.tooManyBuckets();
            }
            for (int step = 0; step <= last - first; step++) {
                sums.putIfAbsent(Key.ofReal(first + step), MergedBucket.NOTHING);
            }
        }
        JsonNode list = keyed ? json.putObject("buckets") : json.putArray("buckets");
        sums.forEach((step, sum) -> {
            if (sum.documents >= minDocuments) {
                double key = edgeOf(Values.real(step.number()));
                merger.fill(
                        AggregationMerger.addBucket(list, keyed ? Double.toString(key) : "")
                                .put("key", key),
                        children,
                        sum);
            }
        });
    }
}
