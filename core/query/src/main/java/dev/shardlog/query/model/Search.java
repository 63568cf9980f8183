package dev.shardlog.query.model;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an indexer is asked to find.
 *
 * @param sort empty for falling scores
 * @param after the sort values of the hit before the first, or none
 * @param top how many of the first hits to return
 * @param countUpTo matches past this many need not be counted
 * @param source null for none
 * @param thorough whether {@code terms} aggregations should return far more buckets than are shown
 * @param firstSource the hits from this place on, and below {@code sources}, need their sources. The others' may be left empty
 * @param plan null if it was not parsed from a request
 */
public record Search(
        List<Scope> scopes,
        List<SortOrder> sort,
        List<Key> after,
        int top,
        int countUpTo,
        boolean trackScores,
        @Nullable SourceFilter source,
        List<Aggregation> aggregations,
        boolean thorough,
        int firstSource,
        int sources,
        @Nullable Plan plan) {
    /** With the sources of all its hits. */
    public Search(
            List<Scope> scopes,
            List<SortOrder> sort,
            List<Key> after,
            int top,
            int countUpTo,
            boolean trackScores,
            @Nullable SourceFilter source,
            List<Aggregation> aggregations,
            boolean thorough) {
        this(scopes, sort, after, top, countUpTo, trackScores, source, aggregations, thorough, 0, top, null);
    }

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
        return new Search(scopes, List.of(), List.of(), 0, Integer.MAX_VALUE, false, null, List.of(), false);
    }

    /** Whether hits get scores. */
    public boolean scored() {
        return top > 0
                && (sort.isEmpty() || trackScores || sort.stream().anyMatch(level -> level.by() == SortOrder.By.SCORE));
    }

    public boolean isBestFirst() {
        return sort.isEmpty() || sort.getFirst().isBestFirst();
    }

    public boolean needsStatistics() {
        return scopes.stream()
                .anyMatch(scope -> scope.query().needsStatistics(scored())
                        || scope.unscored().anyMatch(query -> query.needsStatistics(false)));
    }

    public Search withTop(int hits, int sourcesFrom, int sourcesBelow) {
        return new Search(
                scopes,
                sort,
                after,
                hits,
                countUpTo,
                trackScores,
                source,
                aggregations,
                thorough,
                sourcesFrom,
                sourcesBelow,
                plan);
    }

    public Search from(Plan parsed) {
        return new Search(
                scopes,
                sort,
                after,
                top,
                countUpTo,
                trackScores,
                source,
                aggregations,
                thorough,
                firstSource,
                sources,
                parsed);
    }

    Search withScopes(List<Scope> others) {
        return new Search(
                others,
                sort,
                after,
                top,
                countUpTo,
                trackScores,
                source,
                aggregations,
                thorough,
                firstSource,
                sources,
                plan);
    }

    /** For when an indexer has found too many buckets. */
    public Search withFewerSpareBuckets() {
        List<Aggregation> thin = AggregationParser.thinnedToFit(aggregations, scopes.size());
        return new Search(
                scopes, sort, after, top, countUpTo, trackScores, source, thin, false, firstSource, sources, plan);
    }

    public Search thoroughly() {
        return new Search(
                scopes, sort, after, top, countUpTo, trackScores, source, aggregations, true, firstSource, top, plan);
    }
}
