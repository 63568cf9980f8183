package dev.shardlog.index.hits;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.columns.SegmentDocuments;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.query.hits.FetchOptions;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fetch phase on an indexer: reads the documents of the hits that have been chosen. */
public final class HitFetcher {
    /** What a hit weighs besides its source. */
    private static final int HIT_BYTES = 256;

    private static final int KEY_BYTES = 64;

    private final Paging page;
    private final FetchOptions fetch;
    private final Budget budget;

    public HitFetcher(Paging page, FetchOptions fetch, Budget budget) {
        this.page = page;
        this.fetch = fetch;
        this.budget = budget;
    }

    public List<SearchHit> fetch(List<TopHits.Candidate> chosen) throws IOException {
        List<SearchHit> hits = new ArrayList<>();
        for (TopHits.Candidate hit : chosen) {
            hits.add(fetch(hit, fetch.covers(hits.size()) ? fetch.source() : null));
        }
        return hits;
    }

    /** @param filter null for no source */
    private SearchHit fetch(TopHits.Candidate hit, @Nullable SourceFilter filter) throws IOException {
        if (page.scored() && !Float.isFinite(hit.score())) {
            throw Failure.invalid("the boosts are so large that a score overflows");
        }
        SegmentDocuments documents = hit.segment().leaf().documents();
        Document whole = filter == null ? documents.withoutSource(hit.doc()) : documents.read(hit.doc());
        byte[] source = filter == null ? whole.source() : budget.filtering.apply(filter, whole.source());
        List<Key> keys = List.copyOf(hit.keys().subList(0, page.sort().size()));
        if (page.collapse() != null) {
            keys = Stream.concat(keys.stream(), Stream.of(hit.keys().getLast())).toList();
        }
        long bytes = HIT_BYTES + 2L * whole.id().length() + source.length;
        for (Key key : keys) {
            bytes += KEY_BYTES + key.termBytes();
        }
        budget.keep(bytes);
        return new SearchHit(hit.score(), keys, new Document(whole.id(), whole.version(), whole.seqNo(), source));
    }
}
