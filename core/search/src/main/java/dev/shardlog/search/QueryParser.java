package dev.shardlog.search;

import dev.shardlog.runtime.Failure;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Turns OpenSearch's query language into a {@link Query}, and refuses by name whatever it does not support. */
final class QueryParser {
    private static final int MAX_CLAUSES = 1024;
    private static final int MAX_TERM_CHARS = 32_766;
    private static final BigInteger LEAST = BigInteger.valueOf(Long.MIN_VALUE);
    private static final BigInteger GREATEST = BigInteger.valueOf(Long.MAX_VALUE);

    private final Mapping mapping;
    private int clauses;

    private QueryParser(Mapping mapping) {
        this.mapping = mapping;
    }

    /** The query of a request to search or count. */
    static Query parse(Mapping mapping, JsonNode request) {
        return request.has("query") ? new QueryParser(mapping).clause(request.get("query")) : new Query.All();
    }

    private Query clause(JsonNode json) {
        if (++clauses > MAX_CLAUSES) {
            throw Failure.invalid("a query may have at most " + MAX_CLAUSES + " clauses");
        }
        Map.Entry<String, JsonNode> only = onlyMember("query", json);
        JsonNode body = only.getValue();
        return switch (only.getKey()) {
            case "match_all" -> {
                Json.allow("match_all", body, "boost");
                yield boosted(new Query.All(), body);
            }
            case "match" -> match(onlyMember("match", body));
            case "term" -> term(onlyMember("term", body));
            case "range" -> range(onlyMember("range", body));
            case "bool" -> bool(body);
            default -> throw Failure.invalid("query [" + only.getKey() + "] is not supported");
        };
    }

    private Query match(Map.Entry<String, JsonNode> clause) {
        JsonNode options = longForm(clause.getValue(), "query");
        Json.allow("match", options, "query", "operator", "boost");
        String text = Json.scalar("query", options.path("query"));
        String operator = options.has("operator") ? Json.scalar("operator", options.get("operator")) : "or";
        if (!operator.matches("(?i)and|or")) {
            throw Failure.invalid("[operator] must be 'and' or 'or', not [" + operator + "]");
        }
        Field field = mapping.searchable(clause.getKey());
        return boosted(
                field != null && field.indexed() && field.type() == FieldType.TEXT
                        ? new Query.Words(clause.getKey(), text, operator.equalsIgnoreCase("and"))
                        : equalTo(clause.getKey(), text),
                options);
    }

    private Query term(Map.Entry<String, JsonNode> clause) {
        JsonNode options = longForm(clause.getValue(), "value");
        Json.allow("term", options, "value", "boost");
        return boosted(equalTo(clause.getKey(), Json.scalar("value", options.path("value"))), options);
    }

    private Query equalTo(String path, String text) {
        if (path.equals("_id")) {
            return new Query.Id(text);
        }
        Field field = leaf(path);
        if (field == null) {
            return new Query.None();
        }
        return field.type().isNumeric()
                ? between(path, field, text, true, text, true)
                : new Query.Exact(path, termOf(path, field, text));
    }

    private Query range(Map.Entry<String, JsonNode> clause) {
        JsonNode options = clause.getValue();
        Json.allow("range", options, "gt", "gte", "lt", "lte", "boost");
        String from = end(options, "gt", "gte");
        String to = end(options, "lt", "lte");
        Field field = leaf(clause.getKey());
        return field == null
                ? new Query.None()
                : boosted(
                        between(clause.getKey(), field, from, !options.hasNonNull("gt"), to, !options.hasNonNull("lt")),
                        options);
    }

    private static @Nullable String end(JsonNode options, String open, String closed) {
        if (options.hasNonNull(open) && options.hasNonNull(closed)) {
            throw Failure.invalid("[range] takes [" + open + "] or [" + closed + "], not both");
        }
        String name = options.hasNonNull(open) ? open : closed;
        return options.hasNonNull(name) ? Json.scalar(name, options.get(name)) : null;
    }

    private static Query between(
            String path, Field field, @Nullable String from, boolean withFrom, @Nullable String to, boolean withTo) {
        if (!field.type().isNumeric()) {
            return new Query.TermRange(
                    path,
                    from == null ? null : termOf(path, field, from),
                    withFrom,
                    to == null ? null : termOf(path, field, to),
                    withTo);
        }
        BigInteger low = from == null ? LEAST : LEAST.max(Values.bound(path, field.type(), from, true, withFrom));
        BigInteger high = to == null ? GREATEST : GREATEST.min(Values.bound(path, field.type(), to, false, withTo));
        return low.compareTo(high) > 0
                ? new Query.None()
                : new Query.NumberRange(path, low.longValue(), high.longValue(), field.docValues());
    }

    private static String termOf(String path, Field field, String text) {
        if (text.length() > MAX_TERM_CHARS) {
            throw Failure.invalid("a term for [" + path + "] is longer than " + MAX_TERM_CHARS + " characters");
        }
        return field.type() == FieldType.BOOLEAN ? String.valueOf(Values.truth(path, text)) : text;
    }

    private Query bool(JsonNode body) {
        Json.allow("bool", body, "must", "filter", "should", "must_not", "minimum_should_match", "boost");
        return boosted(
                new Query.Bool(
                        clauses(body.path("must")),
                        clauses(body.path("filter")),
                        clauses(body.path("should")),
                        clauses(body.path("must_not")),
                        Json.count(body, "minimum_should_match", 0)),
                body);
    }

    private List<Query> clauses(JsonNode json) {
        if (json.isMissingNode()) {
            return List.of();
        }
        return json.isArray() ? json.valueStream().map(this::clause).toList() : List.of(clause(json));
    }

    /** Null if no document can have a value there. */
    private @Nullable Field leaf(String path) {
        if (Mapping.isReserved(path)) {
            throw Failure.invalid("this query is not supported on field [" + path + "]");
        }
        Field field = mapping.searchable(path);
        if (field != null && !field.indexed()) {
            throw Failure.invalid("cannot search on field [" + path + "] since it is not indexed");
        }
        return field == null || field.type() == FieldType.OBJECT ? null : field;
    }

    private static Query boosted(Query query, JsonNode options) {
        if (!options.has("boost")) {
            return query;
        }
        float factor = Values.decimal("boost", Json.scalar("boost", options.get("boost")))
                .floatValue();
        if (factor < 0 || !Float.isFinite(factor)) {
            throw Failure.invalid("[boost] must be a finite number from 0 up");
        }
        return new Query.Boost(query, factor);
    }

    private static JsonNode longForm(JsonNode json, String name) {
        return json.isObject() ? json : Json.object().set(name, json);
    }

    private static Map.Entry<String, JsonNode> onlyMember(String what, JsonNode json) {
        Set<Map.Entry<String, JsonNode>> members = Json.members(what, json);
        if (members.size() != 1) {
            throw Failure.invalid("[" + what + "] needs exactly one member, not " + json.propertyNames());
        }
        return members.iterator().next();
    }
}
