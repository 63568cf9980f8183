package dev.shardlog.index.search;

import dev.shardlog.index.aggregations.Matches;
import dev.shardlog.index.details.HitDetailer;
import dev.shardlog.index.hits.Forecast;
import dev.shardlog.index.hits.HitFetcher;
import dev.shardlog.index.hits.Sorting;
import dev.shardlog.index.hits.TopHits;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.queries.Translator;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.plan.Search;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Finds the first hits of one search, and reads their documents. */
final class HitFinder {

    /** @param matches before the {@code post_filter}; none unless there are aggregations */
    record Found(
            long total,
            boolean exact,
            float bestScore,
            List<TopHits.Candidate> chosen,
            List<SearchHit> best,
            Matches matches) {}

    private final List<SearchedSegment> segments;
    private final Search search;
    private final SegmentWorkers workers;
    private final ForecastHistory history;
    private final Budget budget;
    private final @Nullable HitsAhead ahead;

    HitFinder(
            List<SearchedSegment> segments,
            Search search,
            SegmentWorkers workers,
            ForecastHistory history,
            Budget budget,
            @Nullable HitsAhead ahead) {
        this.ahead = ahead;
        this.segments = segments;
        this.search = search;
        this.workers = workers;
        this.history = history;
        this.budget = budget;
    }

    Found find(Search.Scope scope, Translator translator) throws IOException {
        return find(
                scope,
                () -> search.collectsScores()
                        ? translator.translate(scope.query(), true)
                        : translator.matching(scope.query()),
                translator);
    }

    /** @param query gives the scope's query as translated, which a scroll's page may not need */
    Found find(Search.Scope scope, IOSupplier<Clause> query, Translator translator) throws IOException {
        if (ahead != null && search.page().resume() != null) {
            List<TopHits.Candidate> next = ahead.next(
                    translator.sorting(scope.sortFilters()),
                    segments,
                    search.page(),
                    budget,
                    top -> sweep(scope, query, translator, search.withTop(top, 0, 0))
                            .hits());
            // A scroll repeats its first page's total and best score.
            return new Found(0, false, 0, next, fetch(scope, translator, next), new Matches(budget::borrow));
        }
        Sweep all = sweep(scope, query, translator, search);
        List<TopHits.Candidate> chosen = all.hits();
        List<SearchHit> hits = fetch(scope, translator, chosen);
        // The best score need not be among the first hits of another order.
        float bestScore = search.page().trackScores() && !search.page().isBestFirst()
                ? all.bestScore()
                : hits.isEmpty() ? 0 : hits.getFirst().score();
        return new Found(all.total(), all.isExact(), bestScore, chosen, hits, all.matches());
    }

    private Sweep sweep(Search.Scope scope, IOSupplier<Clause> translation, Translator translator, Search wanted)
            throws IOException {
        Clause query = translation.get();
        Clause postFilter = scope.postFilter() == null ? null : translator.translate(scope.postFilter(), false);
        Sorting sorting = translator.sorting(scope.sortFilters());
        long spentBefore = budget.spent();
        Sweep all = sweep(
                query, postFilter, sorting, wanted, history.allows(scope.index()) ? new Forecast(segments) : null);
        if (!budget.hasTimedOut() && all.mayHaveMissedHits()) {
            history.noteMiss(scope.index());
            // Whether a search passes a limit must not depend on a forecast.
            budget.spend(spentBefore - budget.spent());
            Sweep again = sweep(query, postFilter, sorting, wanted.withAggregations(List.of()), null);
            if (!budget.hasTimedOut()) {
                all.takeHitsOf(again);
            }
        }
        return all;
    }

    private Sweep sweep(
            Clause query, @Nullable Clause postFilter, Sorting sorting, Search wanted, @Nullable Forecast forecast)
            throws IOException {
        long documents = 0;
        for (SearchedSegment segment : segments) {
            documents += segment.maxDoc();
        }
        Matcher sample = documents * weightOf(Matcher.Effort.LUCENE) < 2L * workers.documentsPerThread()
                ? null
                : query.open(segments.getFirst());
        // A sweep opens each segment once, so it can have the sample.
        Clause opened = segment -> sample != null && segment.equals(segments.getFirst()) ? sample : query.open(segment);
        List<Sweep> shares = workers.run(
                segments,
                likelyWork(sample, documents),
                () -> new Sweep(sorting, wanted, opened, query.scoresAlike(), postFilter, forecast, budget),
                (segment, sweep) -> sweep.run(segment));
        Sweep all = shares.getFirst();
        for (Sweep other : shares.subList(1, shares.size())) {
            all.absorb(other);
        }
        return all;
    }

    private List<SearchHit> fetch(Search.Scope scope, Translator translator, List<TopHits.Candidate> chosen)
            throws IOException {
        HitFetcher fetcher = new HitFetcher(scope, search.page(), search.fetch(), budget);
        return scope.details().isEmpty()
                ? fetcher.fetch(chosen, budget.packing())
                : new HitDetailer(scope, translator, budget).add(0, chosen, fetcher.fetch(chosen));
    }

    /** Judges by the largest segment. Asking each would cost a small search as much as running it. */
    private long likelyWork(@Nullable Matcher sample, long documents) throws IOException {
        return sample == null
                ? 0
                : sample.cost(Long.MAX_VALUE) * documents / segments.getFirst().maxDoc() * weightOf(sample.effort());
    }

    private static int weightOf(Matcher.Effort effort) {
        return switch (effort) {
            case BIT -> 1;
            case COLUMN -> 2;
            case LUCENE -> 32;
        };
    }
}
