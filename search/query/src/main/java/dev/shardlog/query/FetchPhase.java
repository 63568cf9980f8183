package dev.shardlog.query;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.messages.IndexerMessages.Part;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.plan.Search;
import dev.shardlog.runtime.Done;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gets from one group of partitions the hits and sources that its first answer left out, once the ranking of all shows them to be needed. */
final class FetchPhase {
    private static final int FIRST_MARGIN = 16;

    /** A sequence number names one write of a document. */
    private record Source(int scope, String id, long seqNo) {
        static Source of(int scope, Document document) {
            return new Source(scope, document.id(), document.seqNo());
        }
    }

    private final GroupSearch group;
    private final Search search;
    private final Search brief;
    private final OptionalDouble ceiling;

    /** By scope, how many more sources to ask for on each side of a late page. It doubles, so changing documents cannot outrun it. */
    private final Map<Integer, Integer> margins = new HashMap<>();

    private boolean whole;

    /** A hit has changed since it was found. Its new source might not match, so the group must search again. */
    private boolean outdated;

    /**
     * @param brief what the group was asked first
     * @param ceiling if that was a draft, more than any match scores that it left out
     */
    FetchPhase(GroupSearch group, Search search, Search brief, OptionalDouble ceiling) {
        this.ceiling = ceiling;
        this.group = group;
        this.search = search;
        this.brief = brief;
    }

    /** Asks for what the best hits of all groups show to be lacking here. */
    void complete(List<Ranking.Ranked> best, @Nullable Statistics statistics, List<CompletableFuture<Done>> asked) {
        if (whole) {
            return;
        }
        List<Ranking.Ranked> bare = new ArrayList<>(0);
        boolean mayHaveMore = false;
        for (Ranking.Ranked ranked : best) {
            if (group.isOwn(ranked.part())) {
                mayHaveMore |= ranked.place() == brief.page().top() - 1
                        && brief.page().top() < search.page().top();
                if (search.fetch().source() != null
                        && ranked.hit().document().source().length == 0
                        && ranked.hit().packed() == null) {
                    bare.add(ranked);
                }
            }
        }
        // The cut falls if other groups' hits have gone meanwhile.
        if ((ceiling.isPresent() ? ceiling.getAsDouble() > Ranking.cut(search, best) : mayHaveMore) || outdated) {
            whole = true;
            asked.add(group.find(
                    search.withTop(search.page().top(), 0, search.page().top()), statistics));
        } else {
            bare.forEach(ranked -> asked.add(fetchSource(ranked.part().scope(), ranked.place())));
        }
    }

    /** The same for a late page, which searches again for the sources that one index lacks, since places count within each. */
    void completeLate(List<Ranking.Ranked> best, @Nullable Statistics statistics, List<CompletableFuture<Done>> asked) {
        NavigableMap<Integer, IntSummaryStatistics> lacking = new TreeMap<>();
        Map<Source, Document> held = new HashMap<>();
        boolean mayHaveMore = false;
        for (int rank = 0; rank < best.size(); rank++) {
            Ranking.Ranked ranked = best.get(rank);
            if (!group.isOwn(ranked.part())) {
                continue;
            }
            int scope = ranked.part().scope();
            Document document = ranked.hit().document();
            mayHaveMore |= !whole
                    && ranked.place() == brief.page().top() - 1
                    && brief.page().top() < search.page().top();
            if (rank >= search.fetch().from() && document.source().length > 0) {
                held.put(Source.of(scope, document), document);
            } else if (rank >= search.fetch().from()) {
                lacking.computeIfAbsent(scope, first -> new IntSummaryStatistics())
                        .accept(ranked.place());
            }
        }
        if (mayHaveMore) {
            whole = true;
            asked.add(findKeeping(search.withTop(search.page().top(), 0, 0), statistics, held));
        } else if (!lacking.isEmpty()) {
            IntSummaryStatistics places = lacking.firstEntry().getValue();
            int margin = margins.merge(
                    lacking.firstKey(),
                    FIRST_MARGIN,
                    (last, first) -> Math.min(2 * last, search.page().top()));
            int top = whole ? search.page().top() : brief.page().top();
            asked.add(findKeeping(
                    search.withTop(top, Math.max(0, places.getMin() - margin), places.getMax() + margin),
                    statistics,
                    held));
        }
    }

    private CompletableFuture<Done> findKeeping(
            Search wanted, @Nullable Statistics statistics, Map<Source, Document> held) {
        return group.find(wanted, statistics).thenApply(found -> {
            for (Part part : List.copyOf(group.parts())) {
                List<SearchHit> hits = new ArrayList<>();
                long keptBytes = 0;
                for (SearchHit hit : part.best()) {
                    Document kept = held.get(Source.of(part.scope(), hit.document()));
                    hits.add(kept == null ? hit : hit.withDocument(kept));
                    keptBytes += kept == null ? 0 : kept.source().length;
                }
                group.enlarge(part.withHits(hits), keptBytes);
            }
            return found;
        });
    }

    /** A sequence number names one write of a shard, so an equal one means the very source that was found. */
    private CompletableFuture<Done> fetchSource(int scope, int place) {
        SearchHit hit = group.parts().get(scope).best().get(place);
        return group.get(search.scopes().get(scope).index(), hit.document().id())
                .thenApply(found -> {
                    Document now = found.document();
                    if (now == null || now.seqNo() != hit.document().seqNo()) {
                        outdated = true;
                    } else {
                        group.enlarge(group.parts().get(scope).with(place, hit.withDocument(now)), now.source().length);
                    }
                    return Done.DONE;
                });
    }
}
