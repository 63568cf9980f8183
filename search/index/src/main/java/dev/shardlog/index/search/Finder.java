package dev.shardlog.index.search;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.index.aggregations.Aggregator;
import dev.shardlog.index.aggregations.TermDictionaries;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.SegmentCache;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.queries.Profile;
import dev.shardlog.index.queries.Translator;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Partial;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.query.scores.Draft;
import dev.shardlog.query.suggest.Lookup;
import dev.shardlog.query.suggest.Words;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/** Runs the rounds of searches, and keeps what is worth remembering about segments. Any thread may call. */
public final class Finder {
    private final SegmentWorkers workers;
    private final SegmentCache cache;
    private final TermDictionaries dictionaries;
    private final ForecastHistory forecasts = new ForecastHistory();

    /** One whose searches build what they derive from segments themselves. */
    public Finder(SegmentWorkers workers, long cacheBytes) {
        this(workers, Runnable::run, cacheBytes);
    }

    /**
     * @param builder builds what searches derive from large segments
     * @param cacheBytes for all that it remembers
     */
    public Finder(SegmentWorkers workers, Executor builder, long cacheBytes) {
        this.workers = workers;
        this.cache = new SegmentCache(0, builder);
        this.dictionaries = new TermDictionaries(0);
        resize(cacheBytes);
    }

    public void resize(long cacheBytes) {
        cache.resize(cacheBytes - cacheBytes / 4);
        dictionaries.resize(cacheBytes / 4);
    }

    public Statistics survey(List<View> partitions, Search search, Budget budget) throws IOException {
        try (SegmentCache.Visit _ = cache.visit()) {
            return TermCounter.of(SearchedSegment.withChildren(segmentsOf(partitions, search, budget)), search, budget);
        }
    }

    /** @param statistics null if these partitions are all there are, or the search needs none */
    public IndexerMessages.Parts search(
            List<View> partitions, Search search, @Nullable Statistics statistics, Budget budget) throws IOException {
        return search(partitions, search, statistics, budget, null);
    }

    /** @param ahead null unless the views are pinned */
    public IndexerMessages.Parts search(
            List<View> partitions,
            Search search,
            @Nullable Statistics statistics,
            Budget budget,
            @Nullable HitsAhead ahead)
            throws IOException {
        try (SegmentCache.Visit _ = cache.visit()) {
            List<SearchedSegment> segments = segmentsOf(partitions, search, budget);
            List<SearchedSegment> counted = SearchedSegment.withChildren(segments);
            Scoring scoring = statistics == null
                    ? new Scoring(TermCounter.of(counted, search, budget), null)
                    : new Scoring(statistics, new TermCounter(counted, budget));
            HitFinder hits = new HitFinder(segments, search, workers, forecasts, budget, ahead);
            List<IndexerMessages.Part> parts = new ArrayList<>();
            for (Search.Scope scope : search.scopes()) {
                Translator translator = new Translator(scope.index(), scoring, budget, largestOf(counted));
                parts.add(
                        budget.profiling() == null
                                ? finish(
                                        segments,
                                        search,
                                        parts.size(),
                                        translator,
                                        hits.find(scope, translator),
                                        budget)
                                : profiled(segments, search, parts.size(), translator, hits, budget));
                budget.endIndex();
            }
            return new IndexerMessages.Parts(
                    parts, budget.answerBytes(), budget.hasTimedOut(), null, scoring.expansions());
        }
    }

    /** Surveys, and then searches by these partitions' own statistics, if the gateway will be able to correct the scores. */
    public IndexerMessages.Parts draft(List<View> partitions, Search search, Budget budget) throws IOException {
        try (SegmentCache.Visit _ = cache.visit()) {
            List<SearchedSegment> segments = segmentsOf(partitions, search, budget);
            List<SearchedSegment> counted = SearchedSegment.withChildren(segments);
            Statistics own = TermCounter.of(counted, search, budget);
            Scoring scoring = new Scoring(own, new TermCounter(counted, budget));
            HitFinder hits = new HitFinder(segments, search, workers, forecasts, budget, null);
            List<IndexerMessages.Part> parts = new ArrayList<>();
            List<Draft> drafts = new ArrayList<>();
            for (Search.Scope scope : search.scopes()) {
                Translator translator = new Translator(scope.index(), scoring, budget, largestOf(counted));
                Clause query = translator.translate(scope.query(), true);
                Drafter drafter = new Drafter(query);
                // The gateway may have judged the search by an older mapping.
                if (!drafter.isAble()
                        || scoring.hasReweighed()
                        || (parts.isEmpty() && !search.onlyRanksByStatistics())) {
                    return new IndexerMessages.Parts(
                            List.of(), own.bytes(), false, new IndexerMessages.Drafts(own, List.of()));
                }
                HitFinder.Found found = hits.find(scope, () -> query, translator);
                drafts.add(drafter.write(found.chosen(), own, budget));
                parts.add(finish(segments, search, parts.size(), translator, found, budget));
                budget.endIndex();
            }
            return new IndexerMessages.Parts(
                    parts, budget.answerBytes(), budget.hasTimedOut(), new IndexerMessages.Drafts(own, drafts));
        }
    }

    private IndexerMessages.Part finish(
            List<SearchedSegment> segments,
            Search search,
            int scope,
            Translator translator,
            HitFinder.Found found,
            Budget budget)
            throws IOException {
        IndexerMessages.Part part = aggregate(segments, search, scope, translator, found, budget);
        found.matches().release();
        return part;
    }

    private IndexerMessages.Part aggregate(
            List<SearchedSegment> segments,
            Search search,
            int scope,
            Translator translator,
            HitFinder.Found found,
            Budget budget)
            throws IOException {
        List<Partial> partials = search.aggregations().isEmpty()
                ? List.of()
                : new Aggregator(
                                segments,
                                workers,
                                dictionaries,
                                budget,
                                search.scopes().get(scope),
                                translator,
                                found.matches())
                        .run(search.aggregations());
        return new IndexerMessages.Part(scope, found.total(), found.exact(), found.bestScore(), found.best(), partials);
    }

    /** Each aggregation runs by itself, so that it has a time of its own. */
    private IndexerMessages.Part profiled(
            List<SearchedSegment> segments,
            Search search,
            int place,
            Translator translator,
            HitFinder hits,
            Budget budget)
            throws IOException {
        Search.Scope scope = search.scopes().get(place);
        Profile profile = new Profile(requireNonNull(budget.profiling()), scope.index(), budget);
        translator.profileInto(profile);
        HitFinder.Found found = profile.hits(() -> hits.find(scope, translator));
        List<Partial> partials = new ArrayList<>();
        for (Aggregation each : search.aggregations()) {
            partials.addAll(profile.aggregation(
                    each,
                    () -> aggregate(segments, search.withAggregations(List.of(each)), place, translator, found, budget)
                            .aggregations()));
        }
        return new IndexerMessages.Part(
                place, found.total(), found.exact(), found.bestScore(), found.best(), partials, profile.write());
    }

    private static int largestOf(List<SearchedSegment> segments) {
        int largest = 0;
        for (SearchedSegment segment : segments) {
            largest = Math.max(largest, segment.maxDoc());
        }
        return largest;
    }

    public List<Words> lookUp(List<View> partitions, List<Lookup> lookups, Budget budget) throws IOException {
        try (SegmentCache.Visit _ = cache.visit()) {
            List<SearchedSegment> segments = segmentsOf(
                    partitions,
                    Search.counting(lookups.stream()
                            .map(lookup -> new Search.Scope(lookup.index(), new MatchAll(), null, List.of()))
                            .toList()),
                    budget);
            List<Words> found = new ArrayList<>();
            for (Lookup lookup : lookups) {
                found.add(budget.analysing(
                        lookup.text(),
                        () -> lookup.completing() == null
                                ? new WordCounter(SearchedSegment.withChildren(segments), lookup, budget).run()
                                : new Completer(lookup, lookup.completing(), budget).run(segments)));
            }
            return found;
        }
    }

    /** Largest first: good hits that are found early rule out more, and threads that share them end together. */
    private List<SearchedSegment> segmentsOf(List<View> partitions, Search search, Budget budget) throws IOException {
        List<View.Leaf> leaves = new ArrayList<>();
        partitions.forEach(view -> leaves.addAll(view.leaves()));
        leaves.sort(Comparator.comparingInt(leaf -> -leaf.live().length()));
        List<SearchedSegment> segments = new ArrayList<>(leaves.size());
        leaves.forEach(leaf -> segments.add(new SearchedSegment(leaf, segments.size(), cache, budget::retain)));
        for (SearchedSegment segment : segments) {
            requireFields(segment, search);
        }
        return segments;
    }

    private static void requireFields(SearchedSegment segment, Search search) throws IOException {
        if (!segment.mayHave(Schema.SET_ASIDE)) {
            return;
        }
        for (Search.Scope scope : search.scopes()) {
            if (LiveCounts.frequency(segment, new Term(Schema.SET_ASIDE, scope.index())) > 0) {
                throw Failure.retryable("[" + Names.nameOf(scope.index())
                        + "] waits for memory: the indexes have too many fields for an indexer's heap");
            }
        }
    }
}
