package dev.shardlog.index.search;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.columns.SegmentDocuments;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the first hits of one search, and reads their documents. */
final class HitFinder {
    /** What a hit weighs besides its source. */
    private static final int HIT_BYTES = 256;

    private static final int KEY_BYTES = 64;

    /** @param matches before the {@code post_filter}; none unless there are aggregations */
    record Found(long total, boolean exact, float bestScore, List<IndexerMessages.Hit> best, Matches matches) {}

    private final List<SearchedSegment> segments;
    private final Search search;
    private final SegmentWorkers workers;
    private final Budget budget;

    HitFinder(List<SearchedSegment> segments, Search search, SegmentWorkers workers, Budget budget) {
        this.segments = segments;
        this.search = search;
        this.workers = workers;
        this.budget = budget;
    }

    Found find(Search.Scope scope, Translator translator) throws IOException {
        Clause query = translator.translate(scope.query(), search.scored());
        Clause postFilter = scope.postFilter() == null ? null : translator.translate(scope.postFilter(), false);
        List<Sweep> shares = workers.run(
                segments,
                likelyWork(query),
                () -> new Sweep(scope.index(), search, query, postFilter, budget),
                (segment, sweep) -> sweep.run(segment));
        Sweep all = shares.getFirst();
        shares.subList(1, shares.size()).forEach(all::absorb);
        List<IndexerMessages.Hit> hits = new ArrayList<>();
        for (TopHits.Hit hit : all.hits()) {
            hits.add(fetch(
                    hit,
                    hits.size() >= search.firstSource() && hits.size() < search.sources() ? search.source() : null));
        }
        // The best score need not be among the first hits of another order.
        float bestScore = search.trackScores() && !search.isBestFirst()
                ? all.bestScore()
                : hits.isEmpty() ? 0 : hits.getFirst().score();
        return new Found(all.total(), all.isExact(), bestScore, hits, all.matches());
    }

    /** Judges by the largest segment. Asking each would cost a small search as much as running it. */
    private long likelyWork(Clause query) throws IOException {
        long documents = segments.stream().mapToLong(SearchedSegment::maxDoc).sum();
        Matcher sample = documents * weightOf(Matcher.Effort.LUCENE) < 2L * workers.documentsPerThread()
                ? null
                : query.open(segments.getFirst());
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

    /** @param filter null for no source */
    private IndexerMessages.Hit fetch(TopHits.Hit hit, @Nullable SourceFilter filter) throws IOException {
        if (search.scored() && !Float.isFinite(hit.score())) {
            throw Failure.invalid("the boosts are so large that a score overflows");
        }
        SegmentDocuments documents = hit.segment().leaf().documents();
        Document whole = filter == null ? documents.withoutSource(hit.doc()) : documents.read(hit.doc());
        byte[] source = filter == null ? whole.source() : budget.filtering.apply(filter, whole.source());
        List<Key> keys = List.copyOf(hit.keys().subList(0, search.sort().size()));
        long bytes = HIT_BYTES + 2L * whole.id().length() + source.length;
        for (Key key : keys) {
            bytes += KEY_BYTES + key.termBytes();
        }
        budget.keep(bytes);
        return new IndexerMessages.Hit(
                hit.score(), keys, new Document(whole.id(), whole.version(), whole.seqNo(), source));
    }
}
