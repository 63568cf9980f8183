package dev.shardlog.gateway.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.runtime.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Finds which writes with conditions were declined. Replicas remember the latest, and older ones take a replay from a base. */
record PastRefusals(JobRun run) {
    /** By position, for records of one shard that all {@linkplain dev.shardlog.documents.writes.Conditions#asksNothing ask} something. */
    CompletableFuture<Map<Long, Outcome.Kind>> among(int shard, List<LogRecord> records) {
        Map<Long, Outcome.Kind> declined = new HashMap<>();
        List<Ack> acks = records.stream()
                .map(record -> new Ack(shard, record.position(), record.timestamp()))
                .toList();
        return new BatchOutcomes(run, acks)
                .collect()
                .thenCompose(outcomes -> {
                    NavigableSet<Long> forgotten = new TreeSet<>();
                    for (int place = 0; place < records.size(); place++) {
                        LogRecord record = records.get(place);
                        Outcome outcome = outcomes.get(place);
                        if (!outcome.isKnown()) {
                            forgotten.add(record.position());
                        } else if (outcome.declines(record.write().op())) {
                            declined.put(record.position(), outcome.kind());
                        }
                    }
                    return run.around.repeat(
                            () -> forgotten.isEmpty() ? completedFuture(false) : replay(shard, forgotten, declined));
                })
                .thenApply(all -> declined);
    }

    private CompletableFuture<Boolean> replay(
            int shard, NavigableSet<Long> forgotten, Map<Long, Outcome.Kind> declined) {
        JobContext around = run.around;
        return run.persist(() -> around.changes()
                        .page(
                                shard,
                                forgotten.first(),
                                forgotten.last() + 1,
                                around.memory().changePages,
                                around.memory().changePages))
                .handle((page, error) -> {
                    if (error != null) {
                        Failure failure = Failure.of(error);
                        throw failure.kind() == Failure.Kind.GONE
                                ? Failure.invalid(
                                        "no snapshot is left to tell whether the conditions held of the write at position "
                                                + forgotten.first() + " of shard " + shard)
                                : failure;
                    }
                    page.declined().stream()
                            .filter(each -> forgotten.contains(each.position()))
                            .forEach(each -> declined.put(each.position(), each.kind()));
                    forgotten.headSet(page.next()).clear();
                    return true;
                });
    }
}
