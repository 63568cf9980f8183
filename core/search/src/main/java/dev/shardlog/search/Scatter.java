package dev.shardlog.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Asks one replica of every partition, in one message for all the partitions that have the same replicas. */
final class Scatter {
    private final Replicas replicas;
    private final Map<List<String>, List<Partition>> partitionsByReplicas = new LinkedHashMap<>();

    Scatter(Loop loop, Network network, Metadata metadata) {
        this.replicas = new Replicas(loop, network, metadata);
    }

    /** Completes once a replica of every partition reflects the last refresh. */
    CompletableFuture<List<Messages.Parts>> touch(ClusterState state) {
        return ask(
                state,
                "",
                (targets, again) -> new Messages.SearchPartitions(targets, Search.counting(List.of()), null, again));
    }

    /**
     * Takes a round to learn the statistics, if the search needs them and no one indexer has them all.
     *
     * @param preference searches with the same one go to the same replicas while those answer; empty for any
     */
    CompletableFuture<List<Messages.Part>> search(ClusterState state, Search search, String preference) {
        CompletableFuture<@Nullable Statistics> statistics = search.needsStatistics()
                        && groups(state).size() > 1
                ? ask(state, preference, (targets, again) -> new Messages.SurveyPartitions(targets, search, again))
                        .thenApply(Statistics::sum)
                : completedFuture(null);
        return statistics
                .thenCompose(known -> ask(
                        state,
                        preference,
                        (targets, again) -> new Messages.SearchPartitions(targets, search, known, again)))
                .thenApply(answers -> answers.stream()
                        .flatMap(answer -> answer.parts().stream())
                        .toList());
    }

    private <R> CompletableFuture<List<R>> ask(
            ClusterState state, String preference, BiFunction<List<Messages.Target>, Boolean, Request<R>> question) {
        long[] floors = Refreshes.floors(state);
        List<CompletableFuture<R>> answers = new ArrayList<>();
        groups(state).forEach((names, partitions) -> {
            List<Messages.Target> targets = partitions.stream()
                    .map(partition -> new Messages.Target(
                            partition.id(),
                            partition.shards().stream()
                                    .mapToLong(shard -> floors[shard])
                                    .toArray()))
                    .toList();
            Replicas.Question<R> asking = again -> question.apply(targets, again);
            answers.add(
                    preference.isEmpty()
                            ? replicas.any(names, asking)
                            : replicas.any(names, preference.hashCode(), asking));
        });
        return Futures.all(answers);
    }

    private Map<List<String>, List<Partition>> groups(ClusterState state) {
        if (partitionsByReplicas.isEmpty()) {
            Partition.all(state)
                    .forEach(partition -> partitionsByReplicas
                            .computeIfAbsent(partition.replicas(), names -> new ArrayList<>())
                            .add(partition));
        }
        return partitionsByReplicas;
    }
}
