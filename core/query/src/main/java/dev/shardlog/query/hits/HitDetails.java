package dev.shardlog.query.hits;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.QueryParser;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What an indexer works out for each hit of one index, besides its source.
 *
 * @param named the queries that have a {@code _name}
 */
public record HitDetails(
        List<Highlight> highlights,
        List<DocValueField> columns,
        Map<String, Query> named,
        boolean explain,
        List<NestedHits> innerHits) {
    /** The members of a request that it reads. */
    public static final List<String> KEYS = List.of("highlight", "docvalue_fields", "explain");

    /** For a search's hits, and then for those of each of its {@code top_hits}. Empty if none has any. Call it after reading the queries. */
    public static List<HitDetails> parse(QueryParser parser, JsonNode search, List<JsonNode> topHits) {
        if (parser.named().isEmpty()
                && parser.level().innerHits().isEmpty()
                && !isAskedIn(search)
                && topHits.stream().noneMatch(HitDetails::isAskedIn)) {
            return List.of();
        }
        return Stream.concat(Stream.of(search), topHits.stream())
                .map(json -> parse(parser, json))
                .toList();
    }

    /** For one list of hits. */
    static HitDetails parse(QueryParser parser, JsonNode json) {
        QueryParser.Level level = parser.level();
        // The names and inner hits of a [highlight_query] count for nothing.
        return new HitDetails(
                json.has("highlight")
                        ? parser.within(new QueryParser.Level(""), () -> Highlight.parse(parser, json.get("highlight")))
                        : List.of(),
                DocValueField.parse(parser, json.path("docvalue_fields")),
                new LinkedHashMap<>(level.named()),
                Json.flag(json, "explain", false),
                level.innerHits().stream()
                        .map(listing -> NestedHits.parse(parser, listing))
                        .toList());
    }

    private static boolean isAskedIn(JsonNode json) {
        return json.has("highlight") || json.has("docvalue_fields") || Json.flag(json, "explain", false);
    }
}
