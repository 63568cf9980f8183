package dev.shardlog.index.hits;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.columns.SegmentDocuments;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Join;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.sources.Packing;
import dev.shardlog.query.hits.FetchOptions;
import dev.shardlog.query.hits.PackedSource;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.plan.Search;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The fetch phase on an indexer: reads the documents of the hits that have been chosen. */
public final class HitFetcher {
    /** What a hit weighs besides its source. */
    private static final int HIT_BYTES = 256;

    private static final int KEY_BYTES = 64;

    private final String index;
    private final SourceFilter shown;
    private final Paging page;
    private final FetchOptions fetch;
    private final Budget budget;

    public HitFetcher(Search.Scope scope, Paging page, FetchOptions fetch, Budget budget) {
        this.index = scope.index();
        this.shown = scope.shown();
        this.page = page;
        this.fetch = fetch;
        this.budget = budget;
    }

    public List<SearchHit> fetch(List<TopHits.Candidate> chosen) throws IOException {
        return fetch(chosen, null);
    }

    /** @param packing null if all sources must be whole */
    public List<SearchHit> fetch(List<TopHits.Candidate> chosen, @Nullable Packing packing) throws IOException {
        List<SearchHit> hits = new ArrayList<>();
        for (TopHits.Candidate hit : chosen) {
            hits.add(fetch(hit, fetch.covers(hits.size()) ? fetch.source() : null, packing));
        }
        return hits;
    }

    /** @param filter null for no source */
    private SearchHit fetch(TopHits.Candidate hit, @Nullable SourceFilter filter, @Nullable Packing packing)
            throws IOException {
        if (page.scored() && !Float.isFinite(hit.score())) {
            throw Failure.invalid("the boosts are so large that a score overflows");
        }
        SegmentDocuments documents = hit.segment().leaf().documents();
        SegmentDocuments.Stored stored = packing != null && SourceFilter.ALL.equals(filter)
                ? documents.read(hit.doc(), packing)
                : new SegmentDocuments.Stored(
                        filter == null ? documents.withoutSource(hit.doc()) : documents.read(hit.doc()), null);
        Document whole = stored.document();
        PackedSource packed = stored.packed();
        byte[] source = filter == null ? whole.source() : budget.filtering.apply(shown, filter, whole.source());
        String path = hit.segment().path();
        if (!path.isEmpty() && filter != null) {
            source = Json.write(requireNonNullElse(Json.read(source).get(path), Json.object()));
        }
        List<Key> keys = List.copyOf(hit.keys().subList(0, page.sort().size()));
        if (page.collapse() != null) {
            keys = Stream.concat(keys.stream(), Stream.of(hit.keys().getLast())).toList();
        }
        long bytes = HIT_BYTES + 2L * whole.id().length() + source.length;
        bytes += packed == null ? 0 : packed.skeleton().length + packed.codes().length;
        for (Key key : keys) {
            bytes += KEY_BYTES + key.termBytes();
        }
        String place = path.isEmpty()
                ? null
                : Json.object()
                        .set("_nested", placeOf(hit.segment(), hit.doc(), null))
                        .toString();
        budget.keep(bytes + (place == null ? 0 : 2L * place.length()));
        return new SearchHit(
                hit.score(), keys, new Document(whole.id(), whole.version(), whole.seqNo(), source), place, packed);
    }

    /** Where a nested object lies in its document, from the outermost path in. */
    private ObjectNode placeOf(SearchedSegment segment, int child, @Nullable ObjectNode inner) throws IOException {
        String outer = segment.path();
        Join join = null;
        while (join == null) {
            Invariants.require(!outer.isEmpty(), "a nested object lies within a document");
            outer = Mapping.parentOf(outer);
            join = Join.above(segment, index, outer);
        }
        int parent = join.parentOf(child);
        ObjectNode place = Json.object()
                .put("field", segment.path().substring(outer.isEmpty() ? 0 : outer.length() + 1))
                .put("offset", child - join.startOf(parent));
        if (inner != null) {
            place.set("_nested", inner);
        }
        return outer.isEmpty() ? place : placeOf(join.parents(), parent, place);
    }
}
