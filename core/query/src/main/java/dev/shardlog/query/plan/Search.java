package dev.shardlog.query.plan;

import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.hits.FetchOptions;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.queries.Query;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an indexer is asked to find.
 *
 * @param plan null if it was not parsed from a request
 */
public record Search(
        List<Scope> scopes,
        Paging page,
        FetchOptions fetch,
        List<Aggregation> aggregations,
        @Nullable SearchPlan plan) {
    /**
     * The queries for one index.
     *
     * @param postFilter narrows the hits, but not the aggregations
     * @param filters the queries of aggregations, by slot
     */
    public record Scope(String index, Query query, @Nullable Query postFilter, List<Query> filters) {
        /** The queries that never give scores. */
        public Stream<Query> unscored() {
            return Stream.concat(Stream.ofNullable(postFilter), filters.stream());
        }
    }

    public static Search counting(List<Scope> scopes) {
        return new Search(scopes, Paging.COUNT, FetchOptions.IDS, List.of(), null);
    }

    public boolean needsStatistics() {
        return scopes.stream()
                .anyMatch(scope -> scope.query().needsStatistics(page.scored())
                        || scope.unscored().anyMatch(query -> query.needsStatistics(false)));
    }

    public Search withTop(int hits, int sourcesFrom, int sourcesBelow) {
        return new Search(scopes, page.withTop(hits), fetch.between(sourcesFrom, sourcesBelow), aggregations, plan);
    }

    public Search withAggregations(List<Aggregation> others) {
        return new Search(scopes, page, fetch, others, plan);
    }

    Search withScopes(List<Scope> others) {
        return new Search(others, page, fetch, aggregations, plan);
    }
}
