package dev.shardlog.gateway.jobs;

import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.protocol.Ack;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Learns what a job's logged writes did, however long they take to apply. Replicas soon forget an outcome, so those of a slow
 * batch are collected in parts: the shards side by side, and each from its start.
 */
final class BatchOutcomes {
    private final JobRun run;
    private final List<Ack> acks;
    private final Outcome[] outcomes;

    BatchOutcomes(JobRun run, List<Ack> acks) {
        this.run = run;
        this.acks = acks;
        this.outcomes = new Outcome[acks.size()];
    }

    /** An outcome is unknown only if its write has been applied, and no replica tells what it did. */
    CompletableFuture<List<Outcome>> collect() {
        return collect(IntStream.range(0, acks.size()).boxed().toList()).thenApply(all -> List.of(outcomes));
    }

    private CompletableFuture<Done> collect(List<Integer> places) {
        return run.persist(() -> ask(places).exceptionallyCompose(error -> {
            Failure failure = Failure.of(error);
            if (!failure.isTransient() || places.size() == 1) {
                throw failure;
            }
            run.note = failure.getMessage();
            return collectInParts(places);
        }));
    }

    private CompletableFuture<Done> collectInParts(List<Integer> places) {
        Map<Integer, List<Integer>> byShard = places.stream()
                .collect(Collectors.groupingBy(place -> acks.get(place).shard(), TreeMap::new, Collectors.toList()));
        if (byShard.size() > 1) {
            return Futures.all(byShard.values().stream().map(this::collect).toList())
                    .thenApply(all -> Done.DONE);
        }
        int half = places.size() / 2;
        return collect(places.subList(0, half)).thenCompose(earlier -> collect(places.subList(half, places.size())));
    }

    private CompletableFuture<Done> ask(List<Integer> places) {
        return run.around
                .documents()
                .outcomesIfApplied(places.stream().map(acks::get).toList())
                .thenApply(told -> {
                    for (int i = 0; i < told.size(); i++) {
                        outcomes[places.get(i)] = told.get(i);
                    }
                    return Done.DONE;
                });
    }
}
