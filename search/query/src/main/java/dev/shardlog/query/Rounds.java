package dev.shardlog.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Recount;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.IndexerMessages.Part;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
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

    /** The last hits of a draft serve only to show that no other comes near the cut. */
    private static final int SPARE_HITS = 2;

    private static final int MOST_RESPELLINGS = 8;

    private final Loop loop;

    /** A caller with a preference wants the same replicas each time. */
    private final boolean hurries;

    private final Search search;
    private final Search brief;

    /** Whether the page comes after so many hits that their sources are best left out. */
    private final boolean late;

    private final boolean packs;
    private final List<GroupSearch> groups;
    private final Map<GroupSearch, FetchPhase> fetches = new LinkedHashMap<>();
    private @Nullable Statistics statistics;
    private boolean drafted;
    private int respellings;

    /** @param groups each with its replicas in the order to ask them. All rounds keep to it, and so find caches warm */
    Rounds(
            Loop loop,
            ClusterState state,
            ReplicaSelector selector,
            List<Scatter.Group> groups,
            Search search,
            Scatter.Caller caller,
            KnownTables tables) {
        this.packs = sparesSources(search);
        this.loop = loop;
        this.hurries = caller.parameters().preference().isEmpty();
        this.search = search;
        this.late = isLate(search);
        this.brief = briefOf(search, groups.size(), false);
        IndexerMessages.Asker asker = askerOf(caller, groups.size());
        this.groups = groups.stream()
                .map(group -> new GroupSearch(state, selector, group, asker, caller, packs ? tables : null))
                .toList();
    }

    private static boolean isLate(Search search) {
        return !search.hasDetails()
                && search.fetch().from() > 0
                && search.page().top() > MOST_HITS_TO_SPARE_SOURCES
                && search.fetch().source() != null;
    }

    /** Details come from the view that found the hit, so its source comes with them. */
    private static boolean sparesSources(Search search) {
        return !search.hasDetails()
                && SourceFilter.ALL.equals(search.fetch().source())
                && search.page().top() <= MOST_HITS_TO_SPARE_SOURCES;
    }

    /** What each of some groups is asked first. */
    static Search briefOf(Search search, int groups, boolean draft) {
        int all = search.page().top();
        int likely = Ranking.share(all, groups, DEVIATIONS_OF_HITS) + 1;
        // The groups of a collapse span partitions, so one partition may have a hit of each.
        int top = search.page().collapse() != null ? all : draft ? likely + SPARE_HITS : Math.min(all, likely);
        // One source that is lacking costs the whole search a round, so each sends as many as the luckiest is likely to
        // need.
        double deviationsOfLuckiest = Math.sqrt(2 * Math.log(groups));
        return search.withTop(
                top,
                isLate(search) ? Math.max(0, Ranking.share(search.fetch().from(), groups, -DEVIATIONS_OF_HITS)) : 0,
                sparesSources(search) ? Math.min(top, Ranking.share(all, groups, deviationsOfLuckiest)) : top);
    }

    static IndexerMessages.Asker askerOf(Scatter.Caller caller, int groups) {
        return new IndexerMessages.Asker(
                caller.parameters().token(),
                caller.requestBytes(),
                answerBytes(caller, groups),
                caller.pin() == null ? null : caller.pin().lease(),
                caller.parameters().maxStalenessMillis());
    }

    /** Takes a round to learn the statistics, if the search needs them and no one indexer has them all. */
    CompletableFuture<Rounds> run() {
        if (groups.size() == 1 || !search.needsStatistics()) {
            return find(groups, search.aggregations());
        }
        return new FanOut(loop, groups, hurries)
                .ask(group -> group.survey(search))
                .thenCompose(counts -> {
                    statistics = Statistics.sum(counts);
                    return find(groups, search.aggregations());
                });
    }

    /** Spares that round if it can, by having each group search by its own statistics as it reports them. */
    CompletableFuture<Rounds> run(DraftHistory history) {
        if (groups.size() == 1
                || search.page().top() > MOST_HITS_TO_SPARE_SOURCES
                || !search.needsStatistics()
                || !search.onlyRanksByStatistics()
                || search.isProfiled()
                || !history.isWorthTrying()) {
            return run();
        }
        Search draft = briefOf(search, groups.size(), true);
        return new FanOut(loop, groups, hurries)
                .ask(group -> group.draft(draft))
                .thenCompose(counts -> settle(draft, Statistics.sum(counts), history))
                // A draft's spare hits alone may have passed the limit.
                .exceptionallyCompose(error -> !drafted && Failure.of(error).kind() == Failure.Kind.TOO_LARGE
                        ? run()
                        : CompletableFuture.failedFuture(error));
    }

    /** A group searches again if, by the statistics of the whole index, a match that it left out could be among the first. */
    private CompletableFuture<Rounds> settle(Search draft, Statistics sums, DraftHistory history) {
        statistics = sums;
        double[] ceilings = new double[groups.size()];
        Arrays.setAll(ceilings, place -> groups.get(place).rescore(draft.page(), sums));
        double cut = Ranking.cut(search, Ranking.best(search, parts()));

        List<GroupSearch> unsettled = new ArrayList<>(0);
        double wasted = 0;
        for (int place = 0; place < ceilings.length; place++) {
            GroupSearch group = groups.get(place);
            if (ceilings[place] > cut) {
                unsettled.add(group);
                wasted += group.parts().isEmpty() ? 0 : 1;
            } else {
                fetches.put(group, new FetchPhase(group, search, draft, OptionalDouble.of(ceilings[place])));
            }
        }
        history.note(wasted / groups.size());
        drafted = true;
        return find(unsettled, search.aggregations());
    }

    /** What has been found, group by group. */
    List<Part> parts() {
        List<Part> parts = new ArrayList<>();
        groups.forEach(group -> parts.addAll(group.parts()));
        return parts;
    }

    /** Each group in doubt searches again in whole, so that its hits and all its counts still come from one view. */
    CompletableFuture<Rounds> recount(Recount recount) {
        return find(
                recount.parts().stream()
                        .mapToObj(place -> groups.get(place / search.scopes().size()))
                        .distinct()
                        .toList(),
                recount.aggregations());
    }

    private CompletableFuture<Rounds> find(List<GroupSearch> asked, List<Aggregation> aggregations) {
        Search whole = search.withAggregations(aggregations);
        Search first = brief.withAggregations(aggregations);
        asked.forEach(group -> fetches.put(group, new FetchPhase(group, whole, first, OptionalDouble.empty())));
        return new FanOut(loop, asked, hurries)
                .ask(group -> group.find(first, statistics))
                .thenCompose(found -> complete());
    }

    /** Documents may change between rounds and let other hits in, so it judges again until nothing is lacking. */
    private CompletableFuture<Rounds> complete() {
        List<CompletableFuture<Done>> again = respell();
        if (!again.isEmpty()) {
            return Futures.all(again).thenCompose(done -> complete());
        }
        if (!late && !drafted && !packs && brief.fetch().to() == search.page().top()) {
            return completedFuture(this);
        }
        List<Ranking.Ranked> best = Ranking.best(search, parts());
        List<CompletableFuture<Done>> asked = new ArrayList<>();
        for (FetchPhase fetch : fetches.values()) {
            if (late) {
                fetch.completeLate(best, statistics, asked);
            } else {
                fetch.complete(best, statistics, asked);
            }
        }
        if (!asked.isEmpty()) {
            return Futures.all(asked).thenCompose(done -> complete());
        }
        if (packs) {
            groups.forEach(group -> group.unpack(best));
        }
        return completedFuture(this);
    }

    /** A spelling that came or went in one group changes which of the others' get a place. Those groups search again. */
    private List<CompletableFuture<Done>> respell() {
        if (statistics == null
                || groups.stream().allMatch(group -> group.expansions().isEmpty())) {
            return List.of();
        }
        Map<String, List<Statistics.Spelling>> spellings = Statistics.sum(
                        groups.stream().map(GroupSearch::spellings).toList())
                .spellings();
        Statistics latest = new Statistics(statistics.sizes(), statistics.frequencies(), spellings);
        statistics = latest;
        List<GroupSearch> outdated = groups.stream()
                .filter(group -> !group.expansions().stream()
                        .allMatch(word -> word.holdsAmong(spellings.getOrDefault(word.name(), List.of()))))
                .toList();
        if (!outdated.isEmpty() && ++respellings > MOST_RESPELLINGS) {
            // A feed can change them in every round. Each group then keeps its own choice, as OpenSearch's shards do.
            return List.of();
        }
        return outdated.stream().map(group -> group.findAgain(latest)).toList();
    }

    /**
     * An answer is counted only once it has arrived, so each indexer is told how large it may be. Half of the memory is for
     * the reply, and a group may have half as much again as its even share of the rest.
     */
    private static long answerBytes(Scatter.Caller caller, int groups) {
        long all = caller.memory().limit() / 2;
        return Math.min(Math.min(all, MOST_ANSWER_BYTES), Math.max(LEAST_ANSWER_BYTES, all / groups * 3 / 2));
    }
}
