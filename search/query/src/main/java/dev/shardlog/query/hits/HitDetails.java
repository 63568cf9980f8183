package dev.shardlog.query.hits;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.SourceFilter;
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
 * @param booleans the paths of such fields, whose values are no words to mark in other fields
 * @param named the queries that have a {@code _name}
 * @param rescores the queries that order the first hits again
 * @param shown what the mapping lets hits show of their sources
 */
public record HitDetails(
        List<Highlight> highlights,
        List<String> booleans,
        List<DocValueField> columns,
        List<SourceField> fields,
        Map<String, Query> named,
        boolean explain,
        List<NestedHits> innerHits,
        List<Query> rescores,
        SourceFilter shown) {
    /** A member of a request, and of a hit on its way to the gateway. There it has a score or a null for each of {@link #rescores}. */
    public static final String RESCORE = "rescore";

    /** A member of a request, which asks for what the mapping hides, in all its lists of hits. */
    public static final String WHOLE_SOURCE = "whole_source";

    /** The members that it reads for each list of hits. */
    public static final List<String> KEYS =
            List.of("highlight", "docvalue_fields", "fields", "stored_fields", "explain");

    /** For a search's hits, and then for those of each of its {@code top_hits}. Empty if none has any. Call it after reading the queries. */
    public static List<HitDetails> parse(QueryParser parser, JsonNode search, List<JsonNode> topHits) {
        if (parser.named().isEmpty()
                && parser.level().innerHits().isEmpty()
                && !parser.mapping().hidesFields()
                && !isAskedIn(parser, search)
                && topHits.stream().noneMatch(json -> isAskedIn(parser, json))) {
            return List.of();
        }
        return Stream.concat(Stream.of(search), topHits.stream())
                .map(json -> ofList(
                        parser,
                        json,
                        Json.flag(search, WHOLE_SOURCE, false)
                                ? SourceFilter.ALL
                                : SourceFilter.shownBy(parser.mapping())))
                .toList();
    }

    /** For one list of hits. */
    static HitDetails ofList(QueryParser parser, JsonNode json, SourceFilter shown) {
        QueryParser.Level level = parser.level();
        List<Query> rescores = Json.elements(json.path(RESCORE)).stream()
                .map(stage ->
                        parser.within(level.withoutInnerHits(), () -> parser.parse(stage.at("/query/rescore_query"))))
                .toList();
        // The names and inner hits of a [highlight_query] count for nothing.
        List<Highlight> highlights = json.has("highlight")
                ? parser.within(new QueryParser.Level(""), () -> Highlight.parse(parser, json.get("highlight")))
                : List.of();
        return new HitDetails(
                highlights,
                highlights.stream().anyMatch(Highlight::anyField) ? parser.booleans() : List.of(),
                DocValueField.parse(parser, json.path("docvalue_fields")),
                SourceField.parse(parser, json),
                new LinkedHashMap<>(level.named()),
                Json.flag(json, "explain", false),
                level.innerHits().stream()
                        .map(listing -> NestedHits.parse(parser, listing, shown))
                        .toList(),
                rescores,
                shown);
    }

    /** Whether a reply may show more of a hit for them. */
    public boolean addsMembers() {
        return explain
                || !named.isEmpty()
                || Stream.of(highlights, columns, fields, innerHits).anyMatch(asked -> !asked.isEmpty());
    }

    private static boolean isAskedIn(QueryParser parser, JsonNode json) {
        return (json.has("stored_fields") && !SourceField.parse(parser, json).isEmpty())
                || json.has(RESCORE)
                || json.has("highlight")
                || json.has("docvalue_fields")
                || json.has("fields")
                || Json.flag(json, "explain", false);
    }
}
