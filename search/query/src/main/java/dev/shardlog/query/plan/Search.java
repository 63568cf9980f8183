package dev.shardlog.query.plan;

import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.TopHitsAggregation;
import dev.shardlog.query.hits.FetchOptions;
import dev.shardlog.query.hits.HitDetails;
import dev.shardlog.query.hits.NestedHits;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.queries.Query;
import java.util.List;
import java.util.Map;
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
     * @param details for the search's hits, and then for those of each {@code top_hits}; empty if none has any
     * @param sortFilters see {@link dev.shardlog.query.queries.Nested#sortFilters}
     */
    public record Scope(
            String index,
            Query query,
            @Nullable Query postFilter,
            List<Query> filters,
            List<HitDetails> details,
            Map<String, Query> sortFilters) {
        public Scope(String index, Query query, @Nullable Query postFilter, List<Query> filters) {
            this(index, query, postFilter, filters, List.of(), Map.of());
        }

        public Scope withQuery(Query other) {
            return new Scope(index, other, postFilter, filters, details, sortFilters);
        }

        /** All its {@code inner_hits}, at any depth. */
        public List<NestedHits> innerHits() {
            return details.isEmpty()
                    ? List.of()
                    : details.getFirst().innerHits().stream()
                            .flatMap(NestedHits::withInner)
                            .toList();
        }

        public List<Query> rescores() {
            return details.isEmpty() ? List.of() : details.getFirst().rescores();
        }

        /** What its hits may show of their sources. */
        public SourceFilter shown() {
            return details.isEmpty() ? SourceFilter.ALL : details.getFirst().shown();
        }

        /** The queries that never give scores. */
        public Stream<Query> unscored() {
            Stream<Query> usual = Stream.concat(Stream.ofNullable(postFilter), filters.stream());
            return sortFilters.isEmpty() ? usual : Stream.concat(usual, sortFilters.values().stream());
        }
    }

    public static Search counting(List<Scope> scopes) {
        return new Search(scopes, Paging.COUNT, FetchOptions.IDS, List.of(), null);
    }

    public boolean isProfiled() {
        return plan != null && plan.profile();
    }

    public boolean hasDetails() {
        for (Scope scope : scopes) {
            if (!scope.details().isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Whether anything needs the scores of its query. */
    public boolean isScored() {
        return page.scored() || scoresBeyondPage();
    }

    /** Whether its matches are scored as they are found. {@code explain} scores only the hits, afterwards. */
    public boolean collectsScores() {
        return page.scored() || TopHitsAggregation.anyIsScored(aggregations);
    }

    private boolean scoresBeyondPage() {
        return TopHitsAggregation.anyIsScored(aggregations)
                || (hasDetails() && scopes.getFirst().details().stream().anyMatch(HitDetails::explain));
    }

    public boolean needsStatistics() {
        return needsStatistics(isScored());
    }

    /** Whether the statistics decide nothing but the scores of its hits, and those nothing but their order. */
    public boolean onlyRanksByStatistics() {
        return page.sort().isEmpty() && page.collapse() == null && !scoresBeyondPage() && !needsStatistics(false);
    }

    private boolean needsStatistics(boolean scored) {
        return scopes.stream()
                .anyMatch(scope -> scope.query().needsStatistics(scored)
                        || scope.unscored().anyMatch(query -> query.needsStatistics(false))
                        || scope.rescores().stream().anyMatch(query -> query.needsStatistics(true))
                        || scope.innerHits().stream()
                                .anyMatch(list -> list.query().needsStatistics(list.isScored())));
    }

    public Search withTop(int hits, int sourcesFrom, int sourcesBelow) {
        return new Search(scopes, page.withTop(hits), fetch.between(sourcesFrom, sourcesBelow), aggregations, plan);
    }

    public Search withPage(Paging other) {
        return new Search(scopes, other, fetch, aggregations, plan);
    }

    public Search withAggregations(List<Aggregation> others) {
        return new Search(scopes, page, fetch, others, plan);
    }

    Search withScopes(List<Scope> others) {
        return new Search(others, page, fetch, aggregations, plan);
    }
}
