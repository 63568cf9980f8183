package dev.shardlog.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Partition;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.SearchMemory;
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
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Asks one replica of every partition, in one message for all the partitions that have the same replicas. */
final class Scatter {
    /** The partitions that have the same replicas. */
    private record Group(List<String> replicas, List<IndexerMessages.Target> targets) {}

    /**
     * Whom a search is for.
     *
     * @param preference searches with the same one go to the same replicas while those answer; empty for any
     * @param memory counts each answer as it arrives
     */
    record Caller(String preference, SearchMemory.Reservation memory, long requestBytes) {}

    private static final long MOST_ANSWER_BYTES = 64 << 20;

    /** Room for a few of the largest documents, however many indexers answer. */
    private static final long LEAST_ANSWER_BYTES = 4 << 20;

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
                (targets, again) -> new IndexerMessages.SearchPartitions(
                        targets, Search.counting(List.of()), null, new IndexerMessages.Sizes(0, 0), again),
                parts -> {});
    }

    /** Takes a round to learn the statistics, if the search needs them and no one indexer has them all. */
    CompletableFuture<List<IndexerMessages.Part>> search(ClusterState state, Search search, Caller caller) {
        List<Group> all = groups(state);
        IndexerMessages.Sizes sizes = new IndexerMessages.Sizes(caller.requestBytes(), answerBytes(caller, all.size()));
        CompletableFuture<@Nullable Statistics> statistics = search.needsStatistics() && all.size() > 1
                ? this.<Statistics>ask(
                                all,
                                caller.preference(),
                                (targets, again) -> new IndexerMessages.SurveyPartitions(targets, search, sizes, again),
                                part -> caller.memory().add(part.bytes()))
                        .thenApply(Statistics::sum)
                : completedFuture(null);
        return statistics.thenCompose(known -> {
            Search brief = search.withTop(Ranking.share(search.top(), all.size()));
            BiFunction<List<Group>, Search, CompletableFuture<List<IndexerMessages.Parts>>> round =
                    (asked, wanted) -> ask(
                            asked,
                            caller.preference(),
                            (targets, again) ->
                                    new IndexerMessages.SearchPartitions(targets, wanted, known, sizes, again),
                            parts -> caller.memory().add(parts.bytes()));
            return round.apply(all, brief)
                    .thenCompose(first -> complete(
                            search,
                            brief.top(),
                            first,
                            new BitSet(),
                            nth -> round.apply(List.of(all.get(nth)), search).thenApply(List::getFirst)));
        });
    }

    /**
     * An answer is counted only once it has arrived, so each indexer is told how large it may be. Half of the memory is for
     * the reply, and a group may have half as much again as its even share of the rest.
     */
    private static long answerBytes(Caller caller, int groups) {
        long all = caller.memory().limit() / 2;
        return Math.min(Math.min(all, MOST_ANSWER_BYTES), Math.max(LEAST_ANSWER_BYTES, all / groups * 3 / 2));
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
            BiFunction<List<IndexerMessages.Target>, Boolean, Request<R>> question,
            Consumer<R> count) {
        List<CompletableFuture<R>> answers = new ArrayList<>();
        for (Group group : asked) {
            ReplicaSelector.Question<R> asking = again -> question.apply(group.targets(), again);
            CompletableFuture<R> answer = preference.isEmpty()
                    ? replicas.any(group.replicas(), asking)
                    : replicas.any(group.replicas(), preference.hashCode(), asking);
            answers.add(answer.thenApply(arrived -> {
                count.accept(arrived);
                return arrived;
            }));
        }
        return Futures.all(answers);
    }

    /** Whether a search goes to the same replicas, with the same floors, in both states. */
    static boolean isAlike(ClusterState one, ClusterState other) {
        return one.version() == other.version()
                || (Arrays.equals(Refreshes.floors(one), Refreshes.floors(other))
                        && one.layout().partitions().equals(other.layout().partitions()));
    }

    private List<Group> groups(ClusterState state) {
        if (state.version() != groupsVersion) {
            long[] floors = Refreshes.floors(state);
            Map<List<String>, List<IndexerMessages.Target>> byReplicas = new LinkedHashMap<>();
            for (Partition partition : state.layout().partitions()) {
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
