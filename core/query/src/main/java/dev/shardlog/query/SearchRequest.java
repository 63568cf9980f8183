package dev.shardlog.query;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.AggregationParser;
import dev.shardlog.query.hits.FetchOptions;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.plan.SearchPlan;
import dev.shardlog.query.queries.QueryParser;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A parsed {@code _search}. Each section of the request reads its own members, and this puts them together.
 *
 * @param names of the indexes, in the order of the search's scopes
 */
record SearchRequest(Search search, List<String> names) {
    static final int MAX_BYTES = 4 << 20;

    private static final long CLAUSE_BYTES = 256;
    private static final String[] KEYS = Stream.of(
                    SearchPlan.KEYS, Paging.KEYS, FetchOptions.KEYS, AggregationParser.KEYS)
            .flatMap(List::stream)
            .toArray(String[]::new);

    static SearchRequest parse(List<Mapping> mappings, JsonNode json, SearchMemory.Reservation memory) {
        Json.allow("search", json, KEYS);
        return parse(mappings, json, Paging.parse(mappings, json), memory);
    }

    static SearchRequest parseCount(List<Mapping> mappings, JsonNode json, SearchMemory.Reservation memory) {
        Json.allow("count", json, "query");
        return parse(mappings, json, Paging.COUNT, memory);
    }

    private static SearchRequest parse(
            List<Mapping> mappings, JsonNode json, Paging page, SearchMemory.Reservation memory) {
        AggregationParser parser = new AggregationParser(mappings);
        List<Aggregation> aggregations = parser.parse(json);
        JsonNode queries = SearchPlan.queriesOf(json, parser.filters());
        List<String> columns =
                Stream.concat(parser.columns().stream(), page.columns()).toList();
        return new SearchRequest(
                new Search(
                        scopes(mappings, queries, memory),
                        page,
                        FetchOptions.parse(json, page),
                        aggregations,
                        SearchPlan.of(mappings, queries, columns)),
                mappings.stream().map(Mapping::name).toList());
    }

    private static List<Search.Scope> scopes(
            List<Mapping> mappings, JsonNode queries, SearchMemory.Reservation memory) {
        return mappings.stream()
                .map(mapping -> {
                    QueryParser parser = new QueryParser(mapping);
                    Search.Scope scope = SearchPlan.scopeOf(parser, mapping.index(), queries);
                    // A pattern of fields makes many clauses of a few bytes.
                    memory.add(CLAUSE_BYTES * parser.clauses());
                    return scope;
                })
                .toList();
    }
}
