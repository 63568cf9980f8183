package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Turns OpenSearch's query language into a {@link Query}, and refuses by name whatever it does not support. One parser
 * reads all the queries of a request, which share its limits.
 */
public final class QueryParser {
    private static final int MAX_DEPTH = 20;

    /** Reads a query of the form {@code {"KIND": {"PATH": OPTIONS}}}. */
    private interface OnField {
        Query parse(FieldQueries fields, String path, JsonNode options);
    }

    private final FieldQueries fields;

    private int depth;

    public QueryParser(Mapping mapping) {
        this.fields = new FieldQueries(mapping);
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
            case "bool" -> Boost.around(Bool.parse(this, body), body);
            case "constant_score" -> Boost.around(ConstantScore.parse(this, body), body);
            case "dis_max" -> Boost.around(DisMax.parse(this, body), body);
            case "exists" -> Boost.around(Exists.parse(fields, body), body);
            case "fuzzy" -> onField(kind, body, "value", Fuzzy::parse);
            case "ids" -> Boost.around(Ids.parse(fields, body), body);
            case "match" -> onField(kind, body, "query", Match::parse);
            case "match_all" -> Boost.around(MatchAll.parse(body), body);
            case "match_none" -> Boost.around(MatchNone.parse(body), body);
            case "match_phrase" -> onField(kind, body, "query", MatchPhrase::parse);
            case "multi_match" -> Boost.around(new MultiMatchParser(fields).parse(body), body);
            case "prefix" -> onField(kind, body, "value", TermPrefix::parse);
            case "range" -> onField(kind, body, "value", RangeParser::parse);
            case "term" -> onField(kind, body, "value", ScoredTerm::parse);
            case "terms" -> Boost.around(Terms.parse(fields, body), body);
            default -> throw Failure.invalid("query [" + kind + "] is not supported");
        };
        depth--;
        return query;
    }

    private Query onField(String kind, JsonNode body, String shortFor, OnField parser) {
        Map.Entry<String, JsonNode> clause = Json.onlyMember(kind, body);
        JsonNode options = Json.longForm(clause.getValue(), shortFor);
        return Boost.around(parser.parse(fields, clause.getKey(), options), options);
    }

    /** A list of queries, or a lone one. */
    List<Query> parseAll(JsonNode json) {
        return Json.elements(json).stream().map(this::parse).toList();
    }
}
