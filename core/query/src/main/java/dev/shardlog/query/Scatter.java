package dev.shardlog.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Asks one replica of every partition, in one message for all the partitions that have the same replicas. */
final class Scatter {
    /** The partitions that have the same replicas. */
    private record Group(List<String> replicas, List<IndexerMessages.Target> targets) {}

    private final ReplicaSelector replicas;
    private List<Group> groups = List.of();
    private long groupsVersion;

    Scatter(Loop loop, Network network, Metadata metadata) {
        this.replicas = new ReplicaSelector(loop, network, metadata);
    }

    /** Completes once a replica of every partition reflects the last refresh. */
    CompletableFuture<List<IndexerMessages.Parts>> touch(ClusterState state) {
        return ask(
                groups(state),
                "",
                (targets, again) ->
                        new IndexerMessages.SearchPartitions(targets, Search.counting(List.of()), null, again));
    }

    /**
     * Takes a round to learn the statistics, if the search needs them and no one indexer has them all.
     *
     * @param preference searches with the same one go to the same replicas while those answer; empty for any
     */
    CompletableFuture<List<IndexerMessages.Part>> search(ClusterState state, Search search, String preference) {
        List<Group> all = groups(state);
        CompletableFuture<@Nullable Statistics> statistics = search.needsStatistics() && all.size() > 1
                ? ask(all, preference, (targets, again) -> new IndexerMessages.SurveyPartitions(targets, search, again))
                        .thenApply(Statistics::sum)
                : completedFuture(null);
        return statistics.thenCompose(known -> {
            Search brief = search.withTop(Ranking.share(search.top(), all.size()));

            Function<Search, BiFunction<List<IndexerMessages.Target>, Boolean, Request<IndexerMessages.Parts>>>
                    question = asked ->
                            (targets, again) -> new IndexerMessages.SearchPartitions(targets, asked, known, again);
            return ask(all, preference, question.apply(brief))
                    .thenCompose(first -> complete(
                            search,
                            brief.top(),
                            first,
                            new BitSet(),
                            nth -> ask(List.of(all.get(nth)), preference, question.apply(search))
                                    .thenApply(List::getFirst)));
        });
    }

    /**
     * Each group was asked only for its likely share of the hits, so that a search moves little more than it returns. Any
     * whose last hit made the cut may have more, and is asked again for all.
     */
    private static CompletableFuture<List<IndexerMessages.Part>> complete(
            Search search,
            int share,
            List<IndexerMessages.Parts> answers,
            BitSet askedInFull,
            IntFunction<CompletableFuture<IndexerMessages.Parts>> askInFull) {
        List<IndexerMessages.Part> parts =
                answers.stream().flatMap(answer -> answer.parts().stream()).toList();
        if (share == search.top()) {
            return completedFuture(parts);
        }
        List<Ranking.Ranked> lastHits = Ranking.best(search, parts).stream()
                .filter(ranked -> ranked.place() == share - 1)
                .toList();
        int askedBefore = askedInFull.cardinality();
        List<CompletableFuture<IndexerMessages.Parts>> next = new ArrayList<>();
        for (IndexerMessages.Parts answer : answers) {
            int nth = next.size();
            boolean hasMore = !askedInFull.get(nth)
                    && lastHits.stream().anyMatch(last -> answer.parts().contains(last.part()));
            askedInFull.set(nth, hasMore || askedInFull.get(nth));
            next.add(hasMore ? askInFull.apply(nth) : completedFuture(answer));
        }
        // Documents may have changed meanwhile and let another group's last hit in, so the new answers are judged too.
        return askedInFull.cardinality() == askedBefore
                ? completedFuture(parts)
                : Futures.all(next).thenCompose(fuller -> complete(search, share, fuller, askedInFull, askInFull));
    }

    private <R> CompletableFuture<List<R>> ask(
            List<Group> asked,
            String preference,
            BiFunction<List<IndexerMessages.Target>, Boolean, Request<R>> question) {
        List<CompletableFuture<R>> answers = new ArrayList<>();
        for (Group group : asked) {
            ReplicaSelector.Question<R> asking = again -> question.apply(group.targets(), again);
            answers.add(
                    preference.isEmpty()
                            ? replicas.any(group.replicas(), asking)
                            : replicas.any(group.replicas(), preference.hashCode(), asking));
        }
        return Futures.all(answers);
    }

    /** Whether a search goes to the same replicas, with the same floors, in both states. */
    static boolean isAlike(ClusterState one, ClusterState other) {
        return one.version() == other.version()
                || (Arrays.equals(Refreshes.floors(one), Refreshes.floors(other))
                        && Partition.all(one).equals(Partition.all(other)));
    }

    private List<Group> groups(ClusterState state) {
        if (state.version() != groupsVersion) {
            long[] floors = Refreshes.floors(state);
            Map<List<String>, List<IndexerMessages.Target>> byReplicas = new LinkedHashMap<>();
            for (Partition partition : Partition.all(state)) {
                long[] own = partition.shards().stream()
                        .mapToLong(shard -> floors[shard])
                        .toArray();
                byReplicas
                        .computeIfAbsent(partition.replicas(), names -> new ArrayList<>())
                        .add(new IndexerMessages.Target(partition.id(), own));
            }
            groups = byReplicas.entrySet().stream()
                    .map(set -> new Group(set.getKey(), set.getValue()))
                    .toList();
            groupsVersion = state.version();
        }
        return groups;
    }
}
