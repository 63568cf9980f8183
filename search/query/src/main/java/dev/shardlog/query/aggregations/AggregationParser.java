package dev.shardlog.query.aggregations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.query.model.DateMath;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the {@code aggs} of a search. */
public final class AggregationParser {
    /** The members of a request that it reads. */
    public static final List<String> KEYS = List.of("aggs", "aggregations");

    private static final int MAX_AGGREGATIONS = 256;
    private static final int MAX_DEPTH = 8;
    private static final Pattern NAME = Pattern.compile("[^\\[\\]>]{1,255}");

    private final List<Mapping> mappings;
    private final List<JsonNode> filters = new ArrayList<>();
    private final List<String> columns = new ArrayList<>();
    private final List<JsonNode> hitLists = new ArrayList<>();
    private final long nowMillis;
    private final List<String> nestedSorts = new ArrayList<>();
    private int aggregations;
    /** The path of the nested objects that are being aggregated; empty for documents. */
    private String level = "";

    public AggregationParser(List<Mapping> mappings, long nowMillis) {
        this.mappings = mappings;
        this.nowMillis = nowMillis;
    }

    List<Mapping> mappings() {
        return mappings;
    }

    long nowMillis() {
        return nowMillis;
    }

    String level() {
        return level;
    }

    /** The options of the {@code top_hits} so far. */
    public List<JsonNode> hitLists() {
        return hitLists;
    }

    /** The {@code query} and the nested {@code level} of each {@code filter} aggregation so far. Each index reads them in its own way. */
    public List<JsonNode> filters() {
        return filters;
    }

    /** Those of the {@code top_hits} so far. */
    public List<String> nestedSorts() {
        return nestedSorts;
    }

    /** The paths that the aggregations so far read. */
    public List<String> columns() {
        return columns;
    }

    public List<Aggregation> parse(JsonNode search) {
        return parseWithin(search, 0);
    }

    private List<Aggregation> parseWithin(JsonNode parent, int depth) {
        if (parent.has("aggs") && parent.has("aggregations")) {
            throw Failure.invalid("use [aggs] or [aggregations], not both");
        }
        JsonNode json = parent.get(parent.has("aggs") ? "aggs" : "aggregations");
        return json == null
                ? List.of()
                : Json.members("aggs", json).stream()
                        .map(named -> parse(named.getKey(), named.getValue(), depth + 1))
                        .toList();
    }

    private Aggregation parse(String name, JsonNode json, int depth) {
        if (++aggregations > MAX_AGGREGATIONS || depth > MAX_DEPTH) {
            throw Failure.invalid(
                    "a search may have at most " + MAX_AGGREGATIONS + " aggregations, " + MAX_DEPTH + " levels deep");
        }
        if (!NAME.matcher(name).matches()) {
            throw Failure.invalid("the name of an aggregation needs 1 to 255 characters other than '[', ']' and '>'");
        }
        Json.members(name, json);

        Map.Entry<String, JsonNode> only = Json.onlyMember(
                name, Json.object().setAll((ObjectNode) json).without(KEYS).without("meta"));
        String kind = only.getKey();
        JsonNode body = only.getValue();
        NestedAggregation nested = kind.equals("nested") || kind.equals("reverse_nested")
                ? NestedAggregation.parse(this, kind, body, level)
                : null;
        String outer = level;
        level = nested == null ? outer : nested.path();
        List<Aggregation> children = parseWithin(json, depth);
        level = outer;
        Aggregation.Shape shape = switch (kind) {
            case "filter" -> new FilterAggregation(slotFor(body));
            case "filters" -> FiltersAggregation.parse(this, body);
            case "cardinality" -> CardinalityAggregation.parse(this, body);
            case "date_histogram" -> DateHistogramAggregation.parse(this, body, children);
            case "extended_stats" -> ExtendedStatsAggregation.parse(this, body);
            case "global" -> GlobalAggregation.parse(body, depth == 1);
            case "missing" -> FilterAggregation.parseMissing(this, body);
            case "top_hits" -> TopHitsAggregation.parse(this, body);
            case "histogram" -> HistogramAggregation.parse(this, body);
            case "min", "max", "avg", "sum" ->
                MetricAggregation.parse(this, kind, body, Statistic.valueOf(kind.toUpperCase(Locale.ROOT)));
            case "nested", "reverse_nested" -> requireNonNull(nested);
            case "date_range" -> RangeAggregation.parseDates(this, body);
            case "range" -> RangeAggregation.parse(this, body);
            case "stats" -> MetricAggregation.parse(this, kind, body, null);
            case "terms" -> TermsAggregation.parse(this, body, children);
            case "value_count" -> MetricAggregation.parse(this, kind, body, Statistic.COUNT);
            default -> {
                Unsupported.refuse("aggregation [" + kind + "] is not supported");
                yield new FilterAggregation(0);
            }
        };
        if (shape.mostBuckets() == 0 && !children.isEmpty()) {
            throw Failure.invalid("[" + name + "] is a [" + kind + "], which cannot hold other aggregations");
        }
        boolean hasMeta =
                json.has("meta") && !Json.members("meta", json.get("meta")).isEmpty();
        return new Aggregation(name, shape, children, hasMeta ? new String(Json.write(json.get("meta")), UTF_8) : null);
    }

    /** Notes a query among the {@link #filters}, and returns its place there. */
    int slotFor(JsonNode query) {
        filters.add(Json.object().put("level", level).set("query", query));
        return filters.size() - 1;
    }

    SearchColumn columnOf(JsonNode body) {
        String path = Json.scalar("field", body.path("field"));
        columns.add(path);
        SearchColumn column = SearchColumn.find(mappings, path);
        SearchColumn real = column.withFractions(mappings);
        return !real.equals(column) && Json.number(body, "missing", 0) % 1 != 0 ? real : column;
    }

    SearchColumn numbersOf(String kind, JsonNode body, boolean takesAnyNumber) {
        SearchColumn column = columnOf(body);
        FieldType type = column.type();
        if (type == FieldType.KEYWORD || (!takesAnyNumber && (type == FieldType.DATE || type == FieldType.BOOLEAN))) {
            throw Failure.invalid(
                    "[" + kind + "] is not supported on [" + column.path() + "], which is a " + type.label());
        }
        return type == null ? new SearchColumn(column.path(), FieldType.DOUBLE) : column;
    }

    /** It is spelled as the aggregation's dates are, even if it is a number. */
    @Nullable
    Key missingDateOf(DateFormat format, JsonNode body) {
        return body.hasNonNull("missing")
                ? Key.of(DateMath.millis(
                        "missing", Json.scalar("missing", body.get("missing")), format, nowMillis, false))
                : null;
    }

    static @Nullable Key missingOf(SearchColumn column, JsonNode body) {
        if (!body.has("missing")) {
            return null;
        }
        String text = Json.value("missing", body.get("missing"), column.type());
        // It stands for no stored value, so it keeps its precision.
        return column.isReal() ? Key.ofReal(Json.number(body, "missing", 0)) : column.parse(text);
    }
}
