package dev.shardlog.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.suggest.Lookup;
import dev.shardlog.query.suggest.SuggestSteps;
import dev.shardlog.query.suggest.Suggestions;
import dev.shardlog.query.suggest.Words;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Offload;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** The rounds of one search's suggestions. */
record SuggestPhase(Scatter scatter, Offload offload, ClusterState state, Scatter.Caller caller) {
    CompletableFuture<ObjectNode> run(Suggestions asked, SuggestSteps steps) {
        return lookUp(asked.firstLookups())
                .thenCompose(first -> offload.run(() -> asked.secondLookups(first, steps))
                        .thenCompose(this::lookUp)
                        .thenCompose(second -> offload.run(() ->
                                asked.write(first, second, caller.parameters().typedKeys(), caller.memory(), steps))));
    }

    private CompletableFuture<List<Words>> lookUp(List<Lookup> lookups) {
        if (lookups.isEmpty()) {
            return completedFuture(List.of());
        }
        List<Scatter.Group> groups = caller.pin() != null
                ? caller.pin().groups()
                : scatter.groups(
                        state, lookups.stream().map(Lookup::index).distinct().toList());
        IndexerMessages.Asker asker = Rounds.askerOf(caller, groups.size());
        return Futures.all(groups.stream()
                        .map(group -> scatter.selectorOf(asker.token())
                                .any(
                                        group.replicas(),
                                        again ->
                                                new IndexerMessages.LookUpWords(group.targets(), lookups, asker, again))
                                .thenApply(answer -> {
                                    caller.memory().add(answer.bytes());
                                    caller.lagMillis().accumulate(answer.lagMillis());
                                    return answer.words();
                                }))
                        .toList())
                .thenCompose(answers -> offload.run(() -> Suggestions.sums(answers)));
    }
}
