package dev.shardlog.query.plan;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.query.queries.QueryParser;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a search was parsed from. A search is right only on documents that its mappings describe in full, so an indexer that knows
 * a newer mapping parses that index's queries again. Sorts and aggregations need one type on all indexers, so if one of their
 * fields has changed, the gateway must plan again. That can happen only twice to a field.
 *
 * @param versions of the mappings, in the order of the search's scopes
 * @param queries the JSON that {@link #queriesOf} gave
 * @param columns the paths that it sorts or aggregates by
 */
public record SearchPlan(long[] versions, byte[] queries, List<String> columns) {
    /** The kind of the refusal of a search whose sorts or aggregations are outdated. */
    public static final Failure.Kind OUTDATED = Failure.Kind.CONFLICT;

    private static final String QUERY = "query";
    private static final String POST_FILTER = "post_filter";
    private static final String FILTERS = "filters";

    /** The members of a request that hold its queries. */
    public static final List<String> KEYS = List.of(QUERY, POST_FILTER);

    public static SearchPlan of(List<Mapping> mappings, JsonNode queries, List<String> columns) {
        return new SearchPlan(mappings.stream().mapToLong(Mapping::version).toArray(), Json.write(queries), columns);
    }

    /** @param filters those of the request's aggregations */
    public static JsonNode queriesOf(JsonNode request, List<JsonNode> filters) {
        ObjectNode queries = Json.object();
        queries.putArray(FILTERS).addAll(filters);
        for (String name : KEYS) {
            if (request.has(name)) {
                queries.set(name, request.get(name));
            }
        }
        return queries;
    }

    public static Search.Scope scopeOf(QueryParser parser, String index, JsonNode queries) {
        return new Search.Scope(
                index,
                queries.has(QUERY) ? parser.parse(queries.get(QUERY)) : new MatchAll(),
                queries.has(POST_FILTER) ? parser.parse(queries.get(POST_FILTER)) : null,
                queries.get(FILTERS).valueStream().map(parser::parse).toList());
    }

    /** The search as this state's mappings would have made it. */
    public Search update(Search search, Mappings mappings, ClusterState state) {
        List<Search.Scope> scopes = new ArrayList<>(search.scopes());
        JsonNode json = null;
        for (int place = 0; place < versions.length; place++) {
            String index = scopes.get(place).index();
            Mapping mapping = mappings.find(state, index);
            if (mapping == null || mapping.version() <= versions[place]) {
                continue;
            }
            for (String path : columns) {
                if (Mappings.versionOfField(state, index, path) > versions[place]) {
                    throw new Failure(OUTDATED, "the mapping of [" + path + "] has changed during the search");
                }
            }
            json = json != null ? json : Json.read(queries);
            scopes.set(place, scopeOf(new QueryParser(mapping), index, json));
        }
        return json == null ? search : search.withScopes(scopes);
    }
}
