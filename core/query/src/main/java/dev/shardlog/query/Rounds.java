package dev.shardlog.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.IndexerMessages.Hit;
import dev.shardlog.query.messages.IndexerMessages.Part;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one search. Each group of partitions is asked only for its likely share of the hits, and for the sources of
 * fewer still, so that a search moves little more than it returns. What then proves to be lacking is asked for.
 */
final class Rounds {
    private static final long MOST_ANSWER_BYTES = 64 << 20;

    /** Room for a few of the largest documents, however many indexers answer. */
    private static final long LEAST_ANSWER_BYTES = 4 << 20;

    /** Past this many hits, the sources that would be left out are a small part of all. */
    private static final int MOST_HITS_TO_SPARE_SOURCES = 100;

    /** A group that has more of the hits than this many deviations above the mean must search twice. */
    private static final double DEVIATIONS_OF_HITS = 3;

    /** A get costs about as much as seven sources in an answer, so a source is sent if it is needed one time in seven. */
    private static final double DEVIATIONS_OF_SOURCES = 1;

    private static final int FIRST_MARGIN = 16;

    /** A sequence number names one write of a document. */
    private record Source(int scope, String id, long seqNo) {
        static Source of(int scope, Document document) {
            return new Source(scope, document.id(), document.seqNo());
        }
    }

    private final ClusterState state;
    private final ReplicaSelector selector;
    private final Search search;
    private final Search brief;

    /** Whether the page comes after so many hits that their sources are best left out. */
    private final boolean late;

    private final Scatter.Caller caller;
    private final IndexerMessages.Asker asker;
    private final List<Share> shares = new ArrayList<>();
    private @Nullable Statistics statistics;

    /** @param groups each with its replicas in the order to ask them. All rounds keep to it, and so find caches warm */
    Rounds(
            ClusterState state,
            ReplicaSelector selector,
            List<Scatter.Group> groups,
            Search search,
            Scatter.Caller caller) {
        this.state = state;
        this.selector = selector;
        this.search = search;
        this.caller = caller;
        groups.forEach(group -> shares.add(new Share(group)));
        int top = Math.min(search.top(), Ranking.share(search.top(), groups.size(), DEVIATIONS_OF_HITS) + 1);
        boolean spares = SourceFilter.ALL.equals(search.source()) && search.top() <= MOST_HITS_TO_SPARE_SOURCES;
        this.late = search.firstSource() > 0 && search.top() > MOST_HITS_TO_SPARE_SOURCES && search.source() != null;
        this.brief = search.withTop(
                top,
                late ? Math.max(0, Ranking.share(search.firstSource(), groups.size(), -DEVIATIONS_OF_HITS)) : 0,
                spares ? Ranking.share(search.top(), groups.size(), DEVIATIONS_OF_SOURCES) : top);
        this.asker = new IndexerMessages.Asker(caller.parameters().token(), caller.requestBytes(), answerBytes());
    }

    /** Takes a round to learn the statistics, if the search needs them and no one indexer has them all. */
    CompletableFuture<List<Part>> run() {
        if (shares.size() == 1 || !search.needsStatistics()) {
            return find();
        }
        return Futures.all(shares.stream().map(Share::survey).toList()).thenCompose(counts -> {
            statistics = Statistics.sum(counts);
            return find();
        });
    }

    private CompletableFuture<List<Part>> find() {
        return Futures.all(shares.stream().map(share -> share.find(brief)).toList())
                .thenCompose(found -> complete());
    }

    /** Documents may change between rounds and let other hits in, so it judges again until nothing is lacking. */
    private CompletableFuture<List<Part>> complete() {
        List<Part> parts = new ArrayList<>();
        shares.forEach(share -> parts.addAll(share.parts));
        if (!late && brief.sources() == search.top()) {
            return completedFuture(parts);
        }
        List<Ranking.Ranked> best = Ranking.best(search, parts);
        List<CompletableFuture<Done>> asked = new ArrayList<>();
        for (Share share : shares) {
            if (late) {
                share.completeLate(best, asked);
            } else {
                share.complete(best, asked);
            }
        }
        return asked.isEmpty() ? completedFuture(parts) : Futures.all(asked).thenCompose(done -> complete());
    }

    /**
     * An answer is counted only once it has arrived, so each indexer is told how large it may be. Half of the memory is for
     * the reply, and a group may have half as much again as its even share of the rest.
     */
    private long answerBytes() {
        long all = caller.memory().limit() / 2;
        return Math.min(Math.min(all, MOST_ANSWER_BYTES), Math.max(LEAST_ANSWER_BYTES, all / shares.size() * 3 / 2));
    }

    /** What one group has found. */
    private final class Share {
        private final Scatter.Group group;
        List<Part> parts = List.of();
        private boolean whole;

        /** A hit has changed since it was found. Its new source might not match, so the group must search again. */
        private boolean outdated;

        /** By scope, how many more sources to ask for on each side of a late page. It doubles, so changing documents cannot outrun it. */
        private final Map<Integer, Integer> margins = new HashMap<>();

        /** What {@link #parts} count as in the caller's memory. */
        private long bytes;

        Share(Scatter.Group group) {
            this.group = group;
        }

        private <R> CompletableFuture<R> ask(ReplicaSelector.Question<R> question) {
            return selector.inOrder(state.layout(), group.replicas(), question);
        }

        CompletableFuture<Statistics> survey() {
            return ask(again -> new IndexerMessages.SurveyPartitions(group.targets(), search, asker, again))
                    .thenApply(answer -> {
                        caller.memory().add(answer.statistics().bytes());
                        return answer.statistics();
                    });
        }

        CompletableFuture<Done> find(Search wanted) {
            return ask(again -> new IndexerMessages.SearchPartitions(group.targets(), wanted, statistics, asker, again))
                    .thenApply(answer -> {
                        caller.memory().add(answer.found().bytes() - bytes);
                        bytes = answer.found().bytes();
                        parts = new ArrayList<>(answer.found().parts());
                        return Done.DONE;
                    });
        }

        /** Asks for what the best hits of all groups show to be lacking here. */
        void complete(List<Ranking.Ranked> best, List<CompletableFuture<Done>> asked) {
            if (whole) {
                return;
            }
            List<Ranking.Ranked> bare = new ArrayList<>(0);
            boolean mayHaveMore = false;
            for (Ranking.Ranked ranked : best) {
                if (isOwn(ranked.part())) {
                    mayHaveMore |= ranked.place() == brief.top() - 1 && brief.top() < search.top();
                    if (search.source() != null && ranked.hit().document().source().length == 0) {
                        bare.add(ranked);
                    }
                }
            }
            if (mayHaveMore || outdated) {
                whole = true;
                asked.add(find(search.withTop(search.top(), 0, search.top())));
            } else {
                bare.forEach(ranked -> asked.add(fetchSource(ranked.part().scope(), ranked.place())));
            }
        }

        /** The same for a late page, which searches again for the sources that one index lacks, since places count within each. */
        void completeLate(List<Ranking.Ranked> best, List<CompletableFuture<Done>> asked) {
            NavigableMap<Integer, IntSummaryStatistics> lacking = new TreeMap<>();
            Map<Source, Document> held = new HashMap<>();
            boolean mayHaveMore = false;
            for (int rank = 0; rank < best.size(); rank++) {
                Ranking.Ranked ranked = best.get(rank);
                if (!isOwn(ranked.part())) {
                    continue;
                }
                int scope = ranked.part().scope();
                Document document = ranked.hit().document();
                mayHaveMore |= !whole && ranked.place() == brief.top() - 1 && brief.top() < search.top();
                if (rank >= search.firstSource() && document.source().length > 0) {
                    held.put(Source.of(scope, document), document);
                } else if (rank >= search.firstSource()) {
                    lacking.computeIfAbsent(scope, first -> new IntSummaryStatistics())
                            .accept(ranked.place());
                }
            }
            if (mayHaveMore) {
                whole = true;
                asked.add(findKeeping(search.withTop(search.top(), 0, 0), held));
            } else if (!lacking.isEmpty()) {
                IntSummaryStatistics places = lacking.firstEntry().getValue();
                int margin = margins.merge(
                        lacking.firstKey(), FIRST_MARGIN, (last, first) -> Math.min(2 * last, search.top()));
                int top = whole ? search.top() : brief.top();
                asked.add(findKeeping(
                        search.withTop(top, Math.max(0, places.getMin() - margin), places.getMax() + margin), held));
            }
        }

        private CompletableFuture<Done> findKeeping(Search wanted, Map<Source, Document> held) {
            return find(wanted).thenApply(found -> {
                parts.replaceAll(part -> part.withHits(part.best().stream()
                        .map(hit -> new Hit(
                                hit.score(),
                                hit.sort(),
                                held.getOrDefault(Source.of(part.scope(), hit.document()), hit.document())))
                        .toList()));
                long kept = held.values().stream()
                        .mapToLong(document -> document.source().length)
                        .sum();
                caller.memory().add(kept);
                bytes += kept;
                return found;
            });
        }

        @SuppressWarnings("ReferenceEquality") // Equal parts may be of different groups.
        private boolean isOwn(Part part) {
            return part.scope() < parts.size() && parts.get(part.scope()) == part;
        }

        /** A sequence number names one write of a shard, so an equal one means the very source that was found. */
        private CompletableFuture<Done> fetchSource(int scope, int place) {
            Hit hit = parts.get(scope).best().get(place);
            String index = search.scopes().get(scope).index();
            String id = hit.document().id();
            IndexerMessages.GetDocument get = new IndexerMessages.GetDocument(
                    Write.shardOf(Names.nameOf(index), id, state.shards().size()), 0, index, id);
            return ask(again -> get).thenApply(found -> {
                Document now = found.document();
                if (now == null || now.seqNo() != hit.document().seqNo()) {
                    outdated = true;
                } else {
                    caller.memory().add(now.source().length);
                    parts.set(scope, parts.get(scope).with(place, new Hit(hit.score(), hit.sort(), now)));
                }
                return Done.DONE;
            });
        }
    }
}
