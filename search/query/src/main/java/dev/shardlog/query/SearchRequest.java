package dev.shardlog.query;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.AggregationParser;
import dev.shardlog.query.hits.FetchOptions;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.TimeSpan;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.plan.SearchPlan;
import dev.shardlog.query.queries.QueryParser;
import dev.shardlog.query.suggest.Suggestions;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A parsed {@code _search}. Each section of the request reads its own members, and this puts them together.
 *
 * @param names of the indexes, in the order of the search's scopes
 * @param finish may change the reply before it is written, and sees the first hits
 */
record SearchRequest(
        Search search,
        List<String> names,
        @Nullable Suggestions suggestions,
        @Nullable Rescoring rescoring,
        BiConsumer<ObjectNode, List<Ranking.Ranked>> finish) {
    static final int MAX_BYTES = 4 << 20;

    private static final long CLAUSE_BYTES = 256;
    private static final String[] KEYS = Stream.of(
                    SearchPlan.KEYS,
                    Paging.KEYS,
                    FetchOptions.KEYS,
                    AggregationParser.KEYS,
                    List.of("suggest", "timeout", "stats", "profile", "terminate_after"))
            .flatMap(List::stream)
            .toArray(String[]::new);

    /** Only this node may write the marks of a second search into a body. */
    static void checkUnmarked(JsonNode sent) {
        for (String mark : List.of(SearchPlan.BOOSTS, SearchPlan.WRAPS)) {
            if (sent.has(mark)) {
                throw Failure.invalid("[" + mark + "] is not supported in [search]");
            }
        }
    }

    /** Slices of views that differ would miss or repeat documents. */
    static void checkUnpinned(JsonNode sent) {
        checkUnmarked(sent);
        if (sent.has("slice")) {
            throw Failure.invalid("[slice] needs a [scroll] or a point in time");
        }
    }

    static void checkCount(JsonNode sent, SearchParameters parameters) {
        if (sent.has("query") && parameters.values().containsKey("q")) {
            throw Failure.invalid("a count takes [q] or a [query] in its body, and not both");
        }
    }

    static SearchRequest parse(List<Mapping> mappings, JsonNode json, long nowMillis, SearchMemory.Reservation memory) {
        return Unsupported.gathering(() -> {
            Json.allow("search", json, KEYS);

            Unsupported.unlessDefault(json, "terminate_after", "0");

            return parse(mappings, json, Paging.parse(mappings, json), nowMillis, memory);
        });
    }

    static SearchRequest parseCount(
            List<Mapping> mappings, JsonNode json, long nowMillis, SearchMemory.Reservation memory) {
        return Unsupported.gathering(() -> {
            Json.allow("count", json, "query");
            return parse(mappings, json, Paging.COUNT, nowMillis, memory);
        });
    }

    private static SearchRequest parse(
            List<Mapping> mappings, JsonNode json, Paging page, long nowMillis, SearchMemory.Reservation memory) {
        AggregationParser parser = new AggregationParser(mappings, nowMillis);
        List<Aggregation> aggregations = parser.parse(json);
        Rescoring rescoring = Rescoring.parse(json, page, aggregations);
        ObjectNode queries = SearchPlan.queriesOf(json, page, parser);
        if (json.has("suggest") && !json.has("query") && aggregations.isEmpty()) {
            // As in OpenSearch, one that only suggests finds nothing.
            queries.putObject("query").putObject("match_none");
        }
        List<String> columns =
                Stream.concat(parser.columns().stream(), page.columns()).toList();
        List<QueryParser> readers = mappings.stream()
                .map(mapping -> new QueryParser(mapping, nowMillis, null))
                .toList();
        List<Search.Scope> scopes = scopes(readers, queries, memory);
        SearchPlan plan = new SearchPlan(
                mappings.stream().mapToLong(Mapping::version).toArray(),
                Json.writeAsSpelled(queries),
                columns,
                nowMillis,
                readers.stream().anyMatch(QueryParser::hasLeftUnread),
                timeoutOf(json),
                Json.flag(json, "profile", false));
        Search search = new Search(scopes, page, FetchOptions.parse(json, page), aggregations, plan);
        return new SearchRequest(
                rescoring == null ? search : rescoring.widen(search),
                mappings.stream().map(Mapping::name).toList(),
                json.has("suggest")
                        ? new Suggestions(
                                mappings,
                                json.get("suggest"),
                                FetchOptions.parse(json, page).source())
                        : null,
                rescoring,
                (reply, best) -> {});
    }

    private static long timeoutOf(JsonNode json) {
        String text = json.has("timeout") ? Json.scalar("timeout", json.get("timeout")) : "-1";
        return text.equals("-1") ? SearchPlan.NO_TIMEOUT : TimeSpan.millis("timeout", text);
    }

    private static List<Search.Scope> scopes(
            List<QueryParser> parsers, JsonNode queries, SearchMemory.Reservation memory) {
        return parsers.stream()
                .map(parser -> {
                    Search.Scope scope =
                            SearchPlan.scopeOf(parser, parser.mapping().index(), queries);
                    // A pattern of fields makes many clauses of a few bytes.
                    memory.add(CLAUSE_BYTES * parser.clauses());
                    return scope;
                })
                .toList();
    }
}
