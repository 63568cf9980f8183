package dev.shardlog.query.plan;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.aggregations.AggregationParser;
import dev.shardlog.query.hits.HitDetails;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.FunctionScore;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.query.queries.Nested;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.QueryParser;
import dev.shardlog.query.queries.QueryString;
import dev.shardlog.query.queries.Slice;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a search was parsed from. A search is right only on documents that its mappings describe in full, so an indexer that
 * knows a newer mapping parses that index's queries again. Sorts and aggregations need one type on all indexers, so if one of
 * their fields has changed, the gateway must plan again. That can happen only twice to a field.
 *
 * @param versions of the mappings, in the order of the search's scopes
 * @param queries the JSON that {@link #queriesOf} gave
 * @param columns the paths that it sorts or aggregates by
 * @param nowMillis what its date math starts from
 * @param unread whether it has a {@link QueryString} or needs an analyser, so that every indexer parses it again
 * @param timeoutMillis how long each indexer may look for matches
 * @param profile whether each tells how long its parts took
 */
public record SearchPlan(
        long[] versions,
        byte[] queries,
        List<String> columns,
        long nowMillis,
        boolean unread,
        long timeoutMillis,
        boolean profile) {
    /** The kind of the refusal of a search whose sorts or aggregations are outdated. */
    public static final Failure.Kind OUTDATED = Failure.Kind.CONFLICT;

    public static final long NO_TIMEOUT = Long.MAX_VALUE;

    /** Stands for {@code indices_boost} once its aliases are resolved. */
    public static final String BOOSTS = "indices_boost.";

    /** Marks a second search, whose queries are a request's within a few clauses of its own. */
    public static final String WRAPS = "wraps.";

    private static final String QUERY = "query";
    private static final String POST_FILTER = "post_filter";
    private static final String SLICE = "slice";
    private static final String MIN_SCORE = "min_score";
    private static final String FILTERS = "filters";
    private static final String HIT_LISTS = "hit_lists";
    private static final String NESTED_SORTS = "nested_sorts";

    /** The members of a request that each index reads in its own way. */
    public static final List<String> KEYS = Stream.concat(
                    Stream.of(
                            QUERY,
                            POST_FILTER,
                            SLICE,
                            MIN_SCORE,
                            BOOSTS,
                            WRAPS,
                            HitDetails.RESCORE,
                            HitDetails.WHOLE_SOURCE),
                    HitDetails.KEYS.stream())
            .toList();

    /** @param aggregations has read those of the request */
    public static ObjectNode queriesOf(JsonNode request, Paging page, AggregationParser aggregations) {
        ObjectNode queries = Json.object();
        queries.putArray(FILTERS).addAll(aggregations.filters());
        aggregations
                .hitLists()
                .forEach(list -> queries.withArrayProperty(HIT_LISTS).add(list));
        Stream.concat(page.nestedSorts(), aggregations.nestedSorts().stream())
                .forEach(sort -> queries.withArrayProperty(NESTED_SORTS).add(sort));
        for (String name : KEYS) {
            if (request.has(name)) {
                queries.set(name, request.get(name));
            }
        }
        return queries;
    }

    public static Search.Scope scopeOf(QueryParser parser, String index, JsonNode queries) {
        if (queries.has(WRAPS)) {
            parser.allowWrapping();
        }
        Query query = queries.has(QUERY) ? parser.parse(queries.get(QUERY)) : new MatchAll();
        JsonNode boost = queries.path(BOOSTS).path(parser.mapping().name());
        if (!boost.isMissingNode()) {
            query = new Boost(query, Boost.parseFactor(Json.scalar("indices_boost", boost)));
        }
        if (queries.has(MIN_SCORE)) {
            query = FunctionScore.atLeast(query, (float) Json.number(queries, MIN_SCORE, 0));
        }
        QueryParser.Level after = new QueryParser.Level("");
        Query postFilter =
                queries.has(POST_FILTER) ? parser.within(after, () -> parser.parse(queries.get(POST_FILTER))) : null;
        parser.level().addPostFilter(after);
        List<HitDetails> details = HitDetails.parse(parser, queries, Json.elements(queries.path(HIT_LISTS)));
        return new Search.Scope(
                index,
                queries.has(SLICE) ? Slice.narrow(query, queries.get(SLICE)) : query,
                postFilter,
                queries.get(FILTERS)
                        .valueStream()
                        .map(filter -> parser.within(
                                new QueryParser.Level(filter.get("level").asString()),
                                () -> parser.parse(filter.get("query"))))
                        .toList(),
                details,
                Nested.sortFilters(parser, Json.scalars(NESTED_SORTS, queries.path(NESTED_SORTS))));
    }

    /** The search as this state's mappings would have made it. */
    public Search update(Search search, Mappings mappings, ClusterState state, QueryString.Syntax syntax) {
        List<Search.Scope> scopes = new ArrayList<>(search.scopes());
        JsonNode json = null;
        for (int place = 0; place < versions.length; place++) {
            String index = scopes.get(place).index();
            Mapping mapping = mappings.find(state, index);
            if (unread && (mapping == null ? state.version() : mapping.version()) < versions[place]) {
                throw Failure.retryable(
                        "this indexer has not heard of the latest mapping of [" + Names.nameOf(index) + "]");
            }
            if (mapping == null || (!unread && mapping.version() <= versions[place])) {
                continue;
            }
            for (String path : columns) {
                if (Mappings.versionOfField(state, index, path) > versions[place]) {
                    throw new Failure(OUTDATED, "the mapping of [" + path + "] has changed during the search");
                }
            }
            json = json != null ? json : Json.read(queries);
            scopes.set(place, scopeOf(new QueryParser(mapping, nowMillis, syntax), index, json));
        }
        return json == null ? search : search.withScopes(scopes);
    }
}
