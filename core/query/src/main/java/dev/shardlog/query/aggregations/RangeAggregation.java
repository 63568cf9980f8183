package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A bucket for each span, with the span's place in the list as its key. */
@WireName("Ranges")
public record RangeAggregation(
        SearchColumn column, @Nullable Key missing, List<Span> spans, boolean keyed) implements Aggregation.Shape {
    private static final int MAX_SPANS = 1000;
    private static final BigInteger LEAST_LONG = BigInteger.valueOf(Long.MIN_VALUE);
    private static final BigInteger GREATEST_LONG = BigInteger.valueOf(Long.MAX_VALUE);

    /**
     * It includes {@code from} but not {@code to}. An open end is infinite.
     *
     * @param least the least whole number in it, exactly, which a double cannot always say; likewise {@code greatest}
     */
    public record Span(String label, double from, double to, long least, long greatest) {}

    static RangeAggregation parse(AggregationParser parser, JsonNode body) {
        Json.allow("range", body, "field", "missing", "ranges", "keyed");
        SearchColumn column = parser.numbersOf("range", body, false);
        JsonNode ranges = body.path("ranges");
        if (!ranges.isArray() || ranges.isEmpty() || ranges.size() > MAX_SPANS) {
            throw Failure.invalid("[ranges] must be an array of 1 to " + MAX_SPANS + " ranges");
        }
        List<Span> spans = ranges.valueStream()
                .map(RangeAggregation::span)
                .sorted(Comparator.comparingDouble(Span::from).thenComparingDouble(Span::to))
                .toList();
        return new RangeAggregation(
                column, AggregationParser.missingOf(column, body), spans, Json.flag(body, "keyed", false));
    }

    private static Span span(JsonNode json) {
        Json.allow("ranges", json, "key", "from", "to");
        double from = Json.number(json, "from", Double.NEGATIVE_INFINITY);
        double to = Json.number(json, "to", Double.POSITIVE_INFINITY);
        String ends = (Double.isInfinite(from) ? "*" : from) + "-" + (Double.isInfinite(to) ? "*" : to);
        String label = json.has("key") ? Json.scalar("key", json.get("key")) : ends;
        BigInteger least = wholeEnd(json, "from", LEAST_LONG).max(LEAST_LONG);
        BigInteger greatest = wholeEnd(json, "to", GREATEST_LONG).min(GREATEST_LONG);
        return least.compareTo(greatest) > 0
                ? new Span(label, from, to, 1, 0)
                : new Span(label, from, to, least.longValue(), greatest.longValue());
    }

    private static BigInteger wholeEnd(JsonNode span, String end, BigInteger open) {
        boolean lower = end.equals("from");
        return span.hasNonNull(end)
                ? Values.bound(end, FieldType.LONG, Json.scalar(end, span.get(end)), lower, lower)
                : open;
    }

    @Override
    public String type() {
        return "range";
    }

    @Override
    public int mostBuckets() {
        return spans.size();
    }

    @Override
    public void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts) {
        Map<Key, MergedBucket> sums = MergedBucket.byKey(parts);
        JsonNode list = keyed ? json.putObject("buckets") : json.putArray("buckets");
        for (int i = 0; i < spans.size(); i++) {
            Span span = spans.get(i);
            merger.countText(span.label());
            ObjectNode element = AggregationMerger.addBucket(list, span.label());
            if (!keyed) {
                element.put("key", span.label());
            }
            if (Double.isFinite(span.from())) {
                element.put("from", span.from());
            }
            if (Double.isFinite(span.to())) {
                element.put("to", span.to());
            }
            merger.fill(element, children, sums.getOrDefault(Key.of(i), MergedBucket.NOTHING));
        }
    }
}
