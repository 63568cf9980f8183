package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.model.DateMath;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A bucket for each span, with the span's place in the list as its key.
 *
 * @param dates null unless it is a {@code date_range}
 */
@WireName("Ranges")
public record RangeAggregation(
        SearchColumn column,
        @Nullable Key missing,
        List<Span> spans,
        boolean keyed,
        @Nullable DateFormat dates) implements Aggregation.Shape {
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
        return parse(column, AggregationParser.missingOf(column, body), body, RangeAggregation::span, null);
    }

    static RangeAggregation parseDates(AggregationParser parser, JsonNode body) {
        Json.allow("date_range", body, "field", "missing", "ranges", "keyed", "format", "time_zone");
        SearchColumn column = parser.columnOf(body);
        if (column.type() != null && column.type() != FieldType.DATE) {
            throw Failure.invalid("[date_range] needs a date, which [" + column.path() + "] is not");
        }
        DateFormat dates = DateFormat.parse(body, column.dateFormat());
        return parse(
                column.type() == null ? new SearchColumn(column.path(), FieldType.DATE) : column,
                parser.missingDateOf(dates, body),
                body,
                range -> spanOfDates(range, dates, parser.nowMillis()),
                dates);
    }

    private static Span spanOfDates(JsonNode range, DateFormat dates, long nowMillis) {
        ObjectNode numbers = Json.object();
        Json.members("ranges", range).forEach(member -> numbers.set(member.getKey(), member.getValue()));
        StringJoiner ends = new StringJoiner("-");
        for (String end : List.of("from", "to")) {
            if (range.hasNonNull(end)) {
                // A number is spelled in the format too: it may count seconds, or be a year.
                String text = range.get(end).isNumber()
                        ? String.valueOf((long) Json.number(range, end, 0))
                        : Json.scalar(end, range.get(end));
                numbers.put(end, DateMath.millis(end, text, dates, nowMillis, false));
            }
            ends.add(range.hasNonNull(end) ? dates.printer().apply((long) Json.number(numbers, end, 0)) : "*");
        }
        return span(range.has("key") ? numbers : numbers.put("key", ends.toString()));
    }

    private static RangeAggregation parse(
            SearchColumn column,
            @Nullable Key missing,
            JsonNode body,
            Function<JsonNode, Span> reader,
            @Nullable DateFormat dates) {
        JsonNode ranges = body.path("ranges");
        if (!ranges.isArray() || ranges.isEmpty() || ranges.size() > MAX_SPANS) {
            throw Failure.invalid("[ranges] must be an array of 1 to " + MAX_SPANS + " ranges");
        }
        List<Span> spans = ranges.valueStream()
                .map(reader)
                .sorted(Comparator.comparingDouble(Span::from).thenComparingDouble(Span::to))
                .toList();
        return new RangeAggregation(column, missing, spans, Json.flag(body, "keyed", false), dates);
    }

    private static Span span(JsonNode json) {
        Json.allow("ranges", json, "key", "from", "to");
        double from = Json.number(json, "from", Double.NEGATIVE_INFINITY);
        double to = Json.number(json, "to", Double.POSITIVE_INFINITY);
        String ends = (Double.isInfinite(from) ? "*" : from) + "-" + (Double.isInfinite(to) ? "*" : to);
        String label = json.has("key") ? Json.memberName("key", json.get("key")) : ends;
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
        return dates == null ? "range" : "date_range";
    }

    private void putEnd(ObjectNode bucket, String name, double end) {
        if (Double.isFinite(end)) {
            bucket.put(name, end);
            if (dates != null) {
                bucket.put(name + "_as_string", dates.printer().apply((long) end));
            }
        }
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
            putEnd(element, "from", span.from());
            putEnd(element, "to", span.to());
            merger.fill(element, children, sums.getOrDefault(Key.of(i), MergedBucket.NOTHING));
        }
    }
}
