package dev.shardlog.query.model;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.model.Aggregation.Figure;
import dev.shardlog.query.model.Aggregation.Order;
import dev.shardlog.runtime.Failure;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the {@code aggs} of a search. */
public final class AggregationParser {
    private static final int MAX_AGGREGATIONS = 256;
    private static final int MAX_DEPTH = 8;
    private static final int MAX_SPANS = 1000;
    private static final int THOROUGH_CANDIDATES = 20_000;
    private static final int THINNINGS = 16;
    private static final int MOST_DECIMALS = 12;
    private static final BigInteger LEAST_LONG = BigInteger.valueOf(Long.MIN_VALUE);
    private static final BigInteger GREATEST_LONG = BigInteger.valueOf(Long.MAX_VALUE);

    private final List<Mapping> mappings;
    private final List<JsonNode> filters = new ArrayList<>();
    private final List<String> columns = new ArrayList<>();
    private int aggregations;

    public AggregationParser(List<Mapping> mappings) {
        this.mappings = mappings;
    }

    /** The queries of the {@code filter} aggregations so far, which each index reads in its own way. */
    public List<JsonNode> filters() {
        return filters;
    }

    /** The paths that the aggregations so far read. */
    public List<String> columns() {
        return columns;
    }

    public List<Aggregation> parse(JsonNode search) {
        return parseWithin(search, 0);
    }

    /** The same aggregations, with so few spare buckets that {@code terms} within each other cannot pass the limit by those. */
    static List<Aggregation> thinnedToFit(List<Aggregation> aggregations, int indexes) {
        List<Aggregation> thin = aggregations;
        for (int step = 0; step < THINNINGS && mostBuckets(thin) * indexes > Aggregation.MAX_BUCKETS; step++) {
            thin = thinned(thin);
        }
        return thin;
    }

    /** A histogram's are not known. */
    private static double mostBuckets(List<Aggregation> aggregations) {
        double buckets = 0;
        for (Aggregation aggregation : aggregations) {
            int own = switch (aggregation.shape()) {
                case Aggregation.Terms terms -> terms.canAskForMore() ? terms.candidates() : terms.size();
                case Aggregation.Ranges ranges -> ranges.spans().size();
                case Aggregation.Histogram _, Aggregation.Filter _ -> 1;
                case Aggregation.Metric _ -> 0;
            };
            buckets += own * (1 + mostBuckets(aggregation.children()));
        }
        return buckets;
    }

    private static List<Aggregation> thinned(List<Aggregation> aggregations) {
        return aggregations.stream()
                .map(each -> new Aggregation(
                        each.name(),
                        each.shape() instanceof Aggregation.Terms terms && terms.canAskForMore()
                                ? terms.withHalfTheSpares()
                                : each.shape(),
                        thinned(each.children())))
                .toList();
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
        if (!name.matches("[^\\[\\]>]{1,255}")) {
            throw Failure.invalid("the name of an aggregation needs 1 to 255 characters other than '[', ']' and '>'");
        }
        Json.members(name, json);
        List<Aggregation> children = parseWithin(json, depth);
        Map.Entry<String, JsonNode> only =
                Json.onlyMember(name, Json.object().setAll((ObjectNode) json).without(List.of("aggs", "aggregations")));
        String kind = only.getKey();
        JsonNode body = only.getValue();
        Aggregation.Shape shape = switch (kind) {
            case "terms" -> terms(body, children);
            case "range" -> ranges(body);
            case "histogram" -> histogram(body);
            case "filter" -> {
                filters.add(body);
                yield new Aggregation.Filter(filters.size() - 1);
            }
            case "stats" -> metric(kind, body, null);
            case "value_count" -> metric(kind, body, Figure.COUNT);
            case "min", "max", "avg", "sum" -> metric(kind, body, Figure.valueOf(kind.toUpperCase(Locale.ROOT)));
            default -> throw Failure.invalid("aggregation [" + kind + "] is not supported");
        };
        if (shape instanceof Aggregation.Metric && !children.isEmpty()) {
            throw Failure.invalid("[" + name + "] is a [" + kind + "], which cannot hold other aggregations");
        }
        return new Aggregation(name, shape, children);
    }

    private Aggregation.Shape terms(JsonNode body, List<Aggregation> children) {
        Json.allow("terms", body, "field", "missing", "size", "shard_size", "min_doc_count", "order");
        Column column = columnOf(body);
        int size = Json.count(body, "size", 10);
        if (size == 0) {
            throw Failure.invalid("[size] of [terms] must be at least 1");
        }
        int minDocuments = Json.count(body, "min_doc_count", 1);
        List<Order> order = Json.elements(body.path("order")).stream()
                .map(level -> order(level, children))
                .toList();
        if (order.size() > MAX_DEPTH) {
            throw Failure.invalid("[order] may have at most " + MAX_DEPTH + " levels");
        }
        Order first = order.isEmpty() ? new Order(Order.By.COUNT, true, 0, Figure.COUNT) : order.getFirst();
        // In any other order, no indexer can tell which of its buckets will be shown.
        boolean canChoose =
                first.by() == Order.By.KEY ? minDocuments <= 1 : first.by() == Order.By.COUNT && first.descending();
        int usual = (int) Math.min(Integer.MAX_VALUE, 2L * size + 50);
        int candidates = Math.max(size, Json.count(body, "shard_size", usual));
        int thorough = body.has("shard_size") ? candidates : Math.max(candidates, THOROUGH_CANDIDATES);
        return new Aggregation.Terms(
                column,
                missingOf(column, body),
                size,
                minDocuments,
                order.isEmpty() ? List.of(first) : order,
                canChoose ? candidates : Integer.MAX_VALUE,
                canChoose ? thorough : Integer.MAX_VALUE);
    }

    private static Order order(JsonNode json, List<Aggregation> children) {
        Map.Entry<String, JsonNode> level = Json.onlyMember("order", json);
        String by = level.getKey();
        boolean descending = Json.choice(json, by, SortOrder.Direction.ASC) == SortOrder.Direction.DESC;
        if (by.equals("_count") || by.equals("_key")) {
            return new Order(by.equals("_key") ? Order.By.KEY : Order.By.COUNT, descending, 0, Figure.COUNT);
        }
        for (int child = 0; child < children.size(); child++) {
            if (children.get(child).shape() instanceof Aggregation.Metric metric) {
                String name = children.get(child).name();
                for (Figure figure : Figure.values()) {
                    if (metric.figure() == null
                            ? by.equals(name + "." + Json.label(figure))
                            : metric.figure() == figure && (by.equals(name) || by.equals(name + ".value"))) {
                        return new Order(Order.By.METRIC, descending, child, figure);
                    }
                }
            }
        }
        throw Failure.invalid("[order] by [" + by + "] is not supported; use _count, _key or a metric directly within");
    }

    private Aggregation.Shape ranges(JsonNode body) {
        Json.allow("range", body, "field", "missing", "ranges", "keyed");
        Column column = numbersOf("range", body, false);
        JsonNode ranges = body.path("ranges");
        if (!ranges.isArray() || ranges.isEmpty() || ranges.size() > MAX_SPANS) {
            throw Failure.invalid("[ranges] must be an array of 1 to " + MAX_SPANS + " ranges");
        }
        List<Aggregation.Span> spans = ranges.valueStream()
                .map(AggregationParser::span)
                .sorted(Comparator.comparingDouble(Aggregation.Span::from).thenComparingDouble(Aggregation.Span::to))
                .toList();
        return new Aggregation.Ranges(column, missingOf(column, body), spans, Json.flag(body, "keyed", false));
    }

    private static Aggregation.Span span(JsonNode json) {
        Json.allow("ranges", json, "key", "from", "to");
        double from = Json.number(json, "from", Double.NEGATIVE_INFINITY);
        double to = Json.number(json, "to", Double.POSITIVE_INFINITY);
        String ends = (Double.isInfinite(from) ? "*" : from) + "-" + (Double.isInfinite(to) ? "*" : to);
        String label = json.has("key") ? Json.scalar("key", json.get("key")) : ends;
        BigInteger least = wholeEnd(json, "from", LEAST_LONG).max(LEAST_LONG);
        BigInteger greatest = wholeEnd(json, "to", GREATEST_LONG).min(GREATEST_LONG);
        return least.compareTo(greatest) > 0
                ? new Aggregation.Span(label, from, to, 1, 0)
                : new Aggregation.Span(label, from, to, least.longValue(), greatest.longValue());
    }

    private static BigInteger wholeEnd(JsonNode span, String end, BigInteger open) {
        boolean lower = end.equals("from");
        return span.hasNonNull(end)
                ? Values.bound(end, FieldType.LONG, Json.scalar(end, span.get(end)), lower, lower)
                : open;
    }

    private Aggregation.Shape histogram(JsonNode body) {
        Json.allow(
                "histogram",
                body,
                "field",
                "missing",
                "interval",
                "offset",
                "min_doc_count",
                "extended_bounds",
                "keyed");
        Column column = numbersOf("histogram", body, false);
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
        return new Aggregation.Histogram(
                column,
                missingOf(column, body),
                interval,
                offset,
                decimals > 0 && decimals <= MOST_DECIMALS ? Math.pow(10, decimals) : 0,
                Json.count(body, "min_doc_count", 0),
                least,
                greatest,
                Json.flag(body, "keyed", false));
    }

    private Aggregation.Shape metric(String kind, JsonNode body, @Nullable Figure figure) {
        Json.allow(kind, body, "field", "missing");
        Column column = figure == Figure.COUNT ? columnOf(body) : numbersOf(kind, body, true);
        return new Aggregation.Metric(column, missingOf(column, body), figure);
    }

    private Column columnOf(JsonNode body) {
        String path = Json.scalar("field", body.path("field"));
        columns.add(path);
        Column column = Column.find(mappings, path);
        Column real = column.withFractions(mappings);
        return !real.equals(column) && Json.number(body, "missing", 0) % 1 != 0 ? real : column;
    }

    private Column numbersOf(String kind, JsonNode body, boolean takesAnyNumber) {
        Column column = columnOf(body);
        FieldType type = column.type();
        if (type == FieldType.KEYWORD || (!takesAnyNumber && (type == FieldType.DATE || type == FieldType.BOOLEAN))) {
            throw Failure.invalid(
                    "[" + kind + "] is not supported on [" + column.path() + "], which is a " + type.label());
        }
        return type == null ? new Column(column.path(), FieldType.DOUBLE) : column;
    }

    private static @Nullable Key missingOf(Column column, JsonNode body) {
        if (!body.has("missing")) {
            return null;
        }
        String text = Json.scalar("missing", body.get("missing"));
        // It stands for no stored value, so it keeps its precision.
        return column.isReal() ? Key.ofReal(Json.number(body, "missing", 0)) : column.parse(text);
    }
}
