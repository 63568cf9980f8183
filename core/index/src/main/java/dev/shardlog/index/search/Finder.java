package dev.shardlog.index.search;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.index.aggregations.Aggregator;
import dev.shardlog.index.aggregations.TermDictionaries;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.SegmentCache;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.queries.Translator;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.query.suggest.Lookup;
import dev.shardlog.query.suggest.Words;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/** Runs the rounds of searches, and keeps what is worth remembering about segments. Any thread may call. */
public final class Finder {
    private final SegmentWorkers workers;
    private final SegmentCache cache;
    private final TermDictionaries dictionaries;

    /** @param cacheBytes for all that it remembers */
    public Finder(SegmentWorkers workers, long cacheBytes) {
        this.workers = workers;
        this.cache = new SegmentCache(0);
        this.dictionaries = new TermDictionaries(0);
        resize(cacheBytes);
    }

    public void resize(long cacheBytes) {
        cache.resize(cacheBytes - cacheBytes / 4);
        dictionaries.resize(cacheBytes / 4);
    }

    public Statistics survey(List<View> partitions, Search search, Budget budget) throws IOException {
        return TermCounter.of(SearchedSegment.withChildren(segmentsOf(partitions, search)), search, budget);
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
        List<SearchedSegment> segments = segmentsOf(partitions, search);
        List<SearchedSegment> counted = SearchedSegment.withChildren(segments);
        Scoring scoring = statistics == null
                ? new Scoring(TermCounter.of(counted, search, budget), null)
                : new Scoring(statistics, new TermCounter(counted, budget));
        HitFinder hits = new HitFinder(segments, search, workers, budget, ahead);

        int largestSegment = 0;
        for (SearchedSegment segment : counted) {
            largestSegment = Math.max(largestSegment, segment.maxDoc());
        }
        List<IndexerMessages.Part> parts = new ArrayList<>();
        for (Search.Scope scope : search.scopes()) {
            Translator translator = new Translator(scope.index(), scoring, budget, largestSegment);
            HitFinder.Found found = hits.find(scope, translator);
            parts.add(new IndexerMessages.Part(
                    parts.size(),
                    found.total(),
                    found.exact(),
                    found.bestScore(),
                    found.best(),
                    search.aggregations().isEmpty()
                            ? List.of()
                            : new Aggregator(
                                            segments, workers, dictionaries, budget, scope, translator, found.matches())
                                    .run(search.aggregations())));
            budget.endIndex();
        }
        return new IndexerMessages.Parts(parts, budget.answerBytes(), budget.hasTimedOut());
    }

    public List<Words> lookUp(List<View> partitions, List<Lookup> lookups, Budget budget) throws IOException {
        List<SearchedSegment> segments = segmentsOf(
                partitions,
                Search.counting(lookups.stream()
                        .map(lookup -> new Search.Scope(lookup.index(), new MatchAll(), null, List.of()))
                        .toList()));
        List<Words> found = new ArrayList<>();
        for (Lookup lookup : lookups) {
            found.add(
                    lookup.completing() == null
                            ? new WordCounter(SearchedSegment.withChildren(segments), lookup, budget).run()
                            : new Completer(lookup, lookup.completing(), budget).run(segments));
        }
        return found;
    }

    /** Largest first: good hits that are found early rule out more, and threads that share them end together. */
    private List<SearchedSegment> segmentsOf(List<View> partitions, Search search) throws IOException {
        List<View.Leaf> leaves = new ArrayList<>();
        partitions.forEach(view -> leaves.addAll(view.leaves()));
        leaves.sort(Comparator.comparingInt(leaf -> -leaf.live().length()));
        List<SearchedSegment> segments = new ArrayList<>(leaves.size());
        leaves.forEach(leaf -> segments.add(new SearchedSegment(leaf, segments.size(), cache)));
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
