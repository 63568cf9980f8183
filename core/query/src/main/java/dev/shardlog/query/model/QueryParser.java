package dev.shardlog.query.model;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns OpenSearch's query language into a {@link Query}, and refuses by name whatever it does not support. One parser
 * reads all the queries of a request, which share its limits.
 */
public final class QueryParser {
    private static final int MAX_DEPTH = 20;

    private final FieldQueries fields;
    private final MatchParser matches;
    private int depth;

    public QueryParser(Mapping mapping) {
        this.fields = new FieldQueries(mapping);
        this.matches = new MatchParser(fields);
    }

    /** How many it has read so far. */
    public int clauses() {
        return fields.clauses();
    }

    public Query parse(JsonNode json) {
        fields.countClause();
        if (++depth > MAX_DEPTH) {
            throw Failure.invalid("a query may be at most " + MAX_DEPTH + " levels deep");
        }
        Map.Entry<String, JsonNode> only = Json.onlyMember("query", json);
        String kind = only.getKey();
        JsonNode body = only.getValue();
        Query query = switch (kind) {
            case "match_all", "match_none" -> {
                Json.allow(kind, body, "boost");
                yield boosted(kind.equals("match_all") ? new Query.All() : new Query.None(), body);
            }
            case "match" -> onField(kind, body, "query", matches::match);
            case "match_phrase" -> onField(kind, body, "query", matches::phrase);
            case "multi_match" -> boosted(matches.multiMatch(body), body);
            case "term" ->
                onField(kind, body, "value", (path, options) -> fields.equalTo(path, valueOf(kind, options)));
            case "prefix" ->
                onField(kind, body, "value", (path, options) -> fields.prefix(path, valueOf(kind, options)));
            case "fuzzy" -> onField(kind, body, "value", this::fuzzy);
            case "range" -> onField(kind, body, "value", this::range);
            case "terms" -> boosted(terms(body), body);
            case "ids" -> {
                Json.allow(kind, body, "values", "boost");
                yield boosted(fields.anyOf("_id", Json.scalars("values", body.path("values"))), body);
            }
            case "exists" -> {
                Json.allow(kind, body, "field", "boost");
                yield boosted(fields.exists(Json.scalar("field", body.path("field"))), body);
            }
            case "bool" -> boosted(bool(body), body);
            case "constant_score" -> {
                Json.allow(kind, body, "filter", "boost");
                yield boosted(new Query.Constant(parse(body.path("filter"))), body);
            }
            case "dis_max" -> {
                Json.allow(kind, body, "queries", "tie_breaker", "boost");
                yield boosted(new Query.Best(clauses(body.path("queries")), MatchParser.tieBreaker(body, 0)), body);
            }
            default -> throw Failure.invalid("query [" + kind + "] is not supported");
        };
        depth--;
        return query;
    }

    private static Query onField(
            String kind, JsonNode body, String shortFor, BiFunction<String, JsonNode, Query> parse) {
        Map.Entry<String, JsonNode> clause = Json.onlyMember(kind, body);
        JsonNode options = Json.longForm(clause.getValue(), shortFor);
        return boosted(parse.apply(clause.getKey(), options), options);
    }

    private static String valueOf(String kind, JsonNode options) {
        Json.allow(kind, options, "value", "boost");
        return Json.scalar("value", options.path("value"));
    }

    private Query fuzzy(String path, JsonNode options) {
        Json.allow(
                "fuzzy", options, "value", "fuzziness", "prefix_length", "max_expansions", "transpositions", "boost");
        return fields.fuzzy(
                path, Json.scalar("value", options.path("value")), Fuzziness.parse(options, "transpositions"));
    }

    private Query terms(JsonNode body) {
        Json.members("terms", body);
        ObjectNode rest = Json.object().setAll((ObjectNode) body);
        if (!rest.path("boost").isArray()) {
            rest.remove("boost");
        }
        Map.Entry<String, JsonNode> clause = Json.onlyMember("terms", rest);
        if (!clause.getValue().isArray()) {
            throw Failure.invalid("[terms] needs an array of values; looking them up in a document is not supported");
        }
        return fields.anyOf(clause.getKey(), Json.scalars("terms", clause.getValue()));
    }

    private Query range(String path, JsonNode options) {
        Json.allow("range", options, "gt", "gte", "lt", "lte", "boost");
        return fields.between(
                path,
                end(options, "gt", "gte"),
                !options.hasNonNull("gt"),
                end(options, "lt", "lte"),
                !options.hasNonNull("lt"));
    }

    private static @Nullable String end(JsonNode options, String open, String closed) {
        if (options.hasNonNull(open) && options.hasNonNull(closed)) {
            throw Failure.invalid("[range] takes [" + open + "] or [" + closed + "], not both");
        }
        String name = options.hasNonNull(open) ? open : closed;
        return options.hasNonNull(name) ? Json.scalar(name, options.get(name)) : null;
    }

    private Query bool(JsonNode body) {
        Json.allow("bool", body, "must", "filter", "should", "must_not", "minimum_should_match", "boost");
        List<Query> should = clauses(body.path("should"));
        return new Query.Bool(
                clauses(body.path("must")),
                clauses(body.path("filter")),
                should,
                clauses(body.path("must_not")),
                MinimumMatch.parse(body).of(should.size()));
    }

    private List<Query> clauses(JsonNode json) {
        return Json.elements(json).stream().map(this::parse).toList();
    }

    private static Query boosted(Query query, JsonNode options) {
        return options.has("boost") && !options.get("boost").isArray()
                ? new Query.Boost(query, MatchParser.boost(Json.scalar("boost", options.get("boost"))))
                : query;
    }
}
