package dev.shardlog.query.aggregations;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.model.DateMath;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A bucket for each stretch of time, with its start as its key.
 *
 * @param least where empty buckets start at the latest; likewise {@code greatest}
 */
@WireName("DateHistogram")
public record DateHistogramAggregation(
        SearchColumn column,
        @Nullable Key missing,
        DateRounding rounding,
        DateFormat format,
        int minDocuments,
        long least,
        long greatest,
        List<BucketOrder> order,
        boolean keyed)
        implements Aggregation.Shape {
    static DateHistogramAggregation parse(AggregationParser parser, JsonNode body, List<Aggregation> children) {
        Json.allow(
                "date_histogram",
                body,
                "field",
                "missing",
                "calendar_interval",
                "fixed_interval",
                "interval",
                "offset",
                "time_zone",
                "format",
                "min_doc_count",
                "extended_bounds",
                "order",
                "keyed");
        SearchColumn found = parser.columnOf(Json.object().set("field", body.path("field")));
        if (found.type() != null && found.type() != FieldType.DATE && found.type() != FieldType.LONG) {
            throw Failure.invalid("[date_histogram] is not supported on [" + found.path() + "], which is a "
                    + found.type().label());
        }
        DateFormat format = DateFormat.parse(body, found.dateFormat());
        DateRounding rounding = DateRounding.parse(body, format.zone());
        JsonNode bounds = body.has("extended_bounds") ? body.get("extended_bounds") : Json.object();
        Json.allow("extended_bounds", bounds, "min", "max");
        // As in OpenSearch, a bound is rounded first, and then moved by the offset.
        Function<Long, Long> start = millis -> rounding.starts().applyAsLong(millis + rounding.offsetMillis());
        Optional<Long> least = dateOf(parser, format, bounds, "min");
        Optional<Long> greatest = dateOf(parser, format, bounds, "max");
        if (least.orElse(Long.MIN_VALUE) > greatest.orElse(Long.MAX_VALUE)) {
            throw Failure.invalid("[min] of [extended_bounds] is more than its [max]");
        }
        return new DateHistogramAggregation(
                new SearchColumn(found.path(), FieldType.DATE),
                parser.missingDateOf(format, body),
                rounding,
                format,
                Json.count(body, "min_doc_count", 0),
                least.map(start).orElse(Long.MAX_VALUE),
                greatest.map(start).orElse(Long.MIN_VALUE),
                BucketOrder.parseAll(body, children),
                Json.flag(body, "keyed", false));
    }

    private static Optional<Long> dateOf(AggregationParser parser, DateFormat format, JsonNode parent, String name) {
        return Optional.ofNullable(parent.get(name))
                .filter(json -> !json.isNull())
                .map(json -> json.isNumber()
                        ? Values.number(name, FieldType.LONG, json.asString())
                        : DateMath.millis(name, Json.scalar(name, json), format, parser.nowMillis(), false));
    }

    @Override
    public String type() {
        return "date_histogram";
    }

    @Override
    public int mostBuckets() {
        return 1;
    }

    /** Writing dates is slow, so it is never done on the loop. */
    @Override
    public double bucketsToWrite(List<Partial> parts) {
        return Aggregation.MAX_BUCKETS;
    }

    @Override
    public void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts) {
        Map<Key, MergedBucket> sums = MergedBucket.byKey(parts);
        if (minDocuments == 0) {
            LongSummaryStatistics found =
                    sums.keySet().stream().mapToLong(Key::number).summaryStatistics();
            rounding.between(Math.min(least, found.getMin()), Math.max(greatest, found.getMax()))
                    .forEach(start -> sums.putIfAbsent(Key.of(start), MergedBucket.NOTHING));
        }
        LongFunction<String> printer = format.printer();
        JsonNode list = keyed ? json.putObject("buckets") : json.putArray("buckets");
        sums.entrySet().stream()
                .filter(sum -> sum.getValue().documents >= minDocuments)
                .map(sum -> sum.getValue().forOrdering(sum.getKey(), order, children.size()))
                .sorted(TermsAggregation.comparing(order))
                .forEach(bucket -> {
                    String text = printer.apply(bucket.key().number());
                    merger.countText(text);
                    merger.fill(
                            AggregationMerger.addBucket(list, text)
                                    .put("key_as_string", text)
                                    .put("key", bucket.key().number()),
                            children,
                            requireNonNull(sums.get(bucket.key())));
                });
    }
}
