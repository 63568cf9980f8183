package dev.shardlog.query;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.hits.PackedSource;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.IndexerMessages.Part;
import dev.shardlog.query.model.Expansion;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.query.scores.Bm25;
import dev.shardlog.query.scores.Draft;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/** One search's messages to one group of partitions, and what that has found. */
final class GroupSearch {
    private interface Message<R> {
        Request<R> of(IndexerMessages.Asker ticketed, boolean again);
    }

    private final ClusterState state;
    private final ReplicaSelector selector;
    private final Scatter.Group group;
    private final IndexerMessages.Asker asker;
    private final SearchMemory.Reservation memory;
    private final LongAccumulator lagMillis;
    private final AtomicBoolean timedOut;

    /** Null if all sources must come whole. */
    private final @Nullable KnownTables tables;

    private KnownTables.@Nullable Offer offered;
    private List<Part> parts = List.of();
    private IndexerMessages.@Nullable Drafts drafts;
    private Runnable hurry = () -> {};
    private @Nullable Search lastWanted;
    private List<Expansion> expansions = List.of();

    /** For each word, the latest that it has reported. */
    private final Map<String, List<Statistics.Spelling>> spellings = new TreeMap<>();

    /** What {@link #parts} count as in the caller's memory. */
    private long bytes;

    GroupSearch(
            ClusterState state,
            ReplicaSelector selector,
            Scatter.Group group,
            IndexerMessages.Asker asker,
            Scatter.Caller caller,
            @Nullable KnownTables tables) {
        this.tables = tables;
        this.state = state;
        this.selector = selector;
        this.group = group;
        this.asker = asker;
        this.memory = caller.memory();
        this.lagMillis = caller.lagMillis();
        this.timedOut = caller.timedOut();
    }

    /** By scope, from the last answer. */
    List<Part> parts() {
        return parts;
    }

    private <R> CompletableFuture<R> ask(Message<R> message) {
        IndexerMessages.Asker ticketed = asker.withTicket(selector.drawTicket());
        return selector.inOrder(state.layout(), group.replicas(), new ReplicaSelector.Question<>() {
            @Override
            public Request<R> ask(boolean again) {
                return message.of(ticketed, again);
            }

            @Override
            public List<IndexerMessages.Target> searched() {
                return asker.lease() == null && asker.maxStalenessMillis() == Long.MAX_VALUE
                        ? group.targets()
                        : List.of();
            }

            @Override
            public Request<Done> cancellation() {
                return new IndexerMessages.CancelSearch(ticketed.token(), ticketed.ticket());
            }

            @Override
            public void whenOverdue(Runnable itsHurry) {
                hurry = itsHurry;
            }
        });
    }

    /** Asks another replica too, unless its last message has been answered. */
    void hurry() {
        hurry.run();
    }

    CompletableFuture<Statistics> survey(Search search) {
        return ask((ticketed, again) -> new IndexerMessages.SurveyPartitions(group.targets(), search, ticketed, again))
                .thenApply(answer -> {
                    memory.add(answer.statistics().bytes());
                    lagMillis.accumulate(answer.lagMillis());
                    return noted(answer.statistics());
                });
    }

    CompletableFuture<Done> find(Search wanted, @Nullable Statistics statistics) {
        return search(wanted, statistics, false);
    }

    /** Has nothing but its spellings. */
    Statistics spellings() {
        return new Statistics(Map.of(), Map.of(), spellings);
    }

    /** From the last answer. */
    List<Expansion> expansions() {
        return expansions;
    }

    CompletableFuture<Done> findAgain(Statistics statistics) {
        return find(requireNonNull(lastWanted), statistics);
    }

    /** Searches and surveys at once. Its parts mean nothing until they have been {@linkplain #rescore rescored}. */
    CompletableFuture<Statistics> draft(Search wanted) {
        return search(wanted, null, true)
                .thenApply(done -> noted(requireNonNull(drafts).own()));
    }

    private Statistics noted(Statistics surveyed) {
        spellings.putAll(surveyed.spellings());
        return surveyed;
    }

    private CompletableFuture<Done> search(Search wanted, @Nullable Statistics statistics, boolean drafting) {
        KnownTables.Offer offer = tables == null
                ? null
                : tables.offerFor(group.targets().getFirst().partition());
        return ask((ticketed, again) -> new IndexerMessages.SearchPartitions(
                        group.targets(),
                        wanted,
                        statistics,
                        drafting,
                        ticketed,
                        again,
                        offer == null ? null : offer.wanted))
                .thenApply(answer -> {
                    memory.add(answer.found().bytes() - bytes);
                    lagMillis.accumulate(answer.lagMillis());
                    timedOut.compareAndSet(false, answer.found().timedOut());
                    bytes = answer.found().bytes();
                    parts = new ArrayList<>(answer.found().parts());
                    drafts = answer.found().drafts();
                    lastWanted = wanted;
                    offered = offer;
                    if (offer != null && answer.table() != null) {
                        offer.learn(answer.table());
                    }
                    expansions = answer.found().expansions();
                    expansions.forEach(word -> spellings.put(word.name(), word.nearest()));
                    return Done.DONE;
                });
    }

    /**
     * Gives the hits of a draft their true scores and order.
     *
     * @return more than any match scores that it left out
     */
    double rescore(Paging page, Statistics statistics) {
        IndexerMessages.Drafts drafted = requireNonNull(drafts);
        double ceiling = parts.isEmpty() ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
        for (int scope = 0; scope < parts.size(); scope++) {
            Part part = parts.get(scope);
            Draft draft = drafted.byScope().get(scope);
            List<Bm25> whole = draft.scorers(statistics);
            List<SearchHit> hits = new ArrayList<>(part.best().size());
            for (SearchHit hit : part.best()) {
                hits.add(hit.withScore(draft.hits().get(hits.size()).score(whole)));
            }
            hits.sort(page::compare);
            if (hits.size() == page.top()) {
                ceiling = Math.max(
                        ceiling, draft.ceiling(part.best().getLast().score(), draft.scorers(drafted.own()), whole));
            }
            float best = hits.isEmpty() ? 0 : hits.getFirst().score();
            parts.set(scope, new Part(scope, part.total(), part.exact(), best, hits, part.aggregations()));
        }
        return ceiling;
    }

    @SuppressWarnings("ReferenceEquality") // Equal parts may be of different groups.
    boolean isOwn(Part part) {
        return part.scope() < parts.size() && parts.get(part.scope()) == part;
    }

    /** A hit's document as it is now. */
    CompletableFuture<IndexerMessages.Found> get(String index, String id) {
        int shard = Write.shardOf(Names.nameOf(index), id, state.shards().size());
        return ask((ticketed, again) ->
                new IndexerMessages.GetDocument(shard, 0, index, id, IndexerMessages.GetDocument.ANY_SIZE));
    }

    /** Gives those of these hits that are its own the sources that came packed. */
    void unpack(List<Ranking.Ranked> shown) {
        for (int scope = 0; scope < parts.size(); scope++) {
            Part part = parts.get(scope);
            List<SearchHit> hits = null;
            long moreBytes = 0;
            for (Ranking.Ranked ranked : shown) {
                PackedSource packed = ranked.part().scope() == scope && isOwn(ranked.part())
                        ? ranked.hit().packed()
                        : null;
                if (packed != null) {
                    byte[] source = requireNonNull(offered).unpack(packed);
                    hits = hits == null ? new ArrayList<>(part.best()) : hits;
                    hits.set(ranked.place(), ranked.hit().withSource(source));
                    moreBytes += source.length;
                }
            }
            if (hits != null) {
                enlarge(part.withHits(hits), moreBytes);
            }
        }
    }

    /** Replaces a part by one that has more of its sources. */
    void enlarge(Part part, long moreBytes) {
        memory.add(moreBytes);
        bytes += moreBytes;
        parts.set(part.scope(), part);
    }
}
