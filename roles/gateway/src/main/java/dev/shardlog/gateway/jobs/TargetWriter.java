package dev.shardlog.gateway.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.Appended;
import dev.shardlog.client.Numbered;
import dev.shardlog.documents.jobs.Job;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.gateway.documents.ProducerPool;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes to a job's target, and waits until a replica has applied that, which paces the job.
 *
 * <p>A writer refuses a message that names an older version of the aliases than its own, and a later runner's claim or the
 * target's deletion raises that version. So it is enough to send only by a version under which the job is this run's.
 */
final class TargetWriter {
    private static final Duration ATTEMPT = Duration.ofSeconds(10);

    /** The room for what is on its way to the target. */
    final JobMemory.Part memory;

    private final JobRun run;
    private final JobContext around;
    private final ProducerPool producers;
    private long issued;

    TargetWriter(JobRun run, Job.Runner runner) {
        this.run = run;
        this.around = run.around;
        this.memory = around.memory().new Part();
        this.producers =
                new ProducerPool(around.loop(), around.metadata()::nowMicros, id -> runner.producer(id, issued++));
    }

    record Sent(List<Ack> acks, List<Outcome> outcomes) {}

    /** For writes that must not be repeated. An outcome may be unknown. */
    CompletableFuture<Sent> writeOnce(List<Write> writes) {
        return writes.isEmpty()
                ? completedFuture(new Sent(List.of(), List.of()))
                : log(writes)
                        .thenCompose(acks ->
                                new BatchOutcomes(run, acks).collect().thenApply(outcomes -> new Sent(acks, outcomes)));
    }

    /** Fails as invalid if the target rejects one. */
    CompletableFuture<Done> write(List<Write> writes) {
        // No replica may know any more what a write did. Doing it again is harmless.
        return writes.isEmpty()
                ? Done.now()
                : run.persist(() -> writeOnce(writes).thenApply(this::requireApplied));
    }

    /** It fails only once the run has to end, so no write is in doubt when a later one to its document is sent. */
    private CompletableFuture<List<Ack>> log(List<Write> writes) {
        ProducerPool.Turn turn = producers.borrow();
        long bytes = writes.stream().mapToLong(write -> write.doc().length).sum();
        return run.persist(() -> {
                    Numbered request = new Numbered(
                            turn.producer(),
                            turn.sequence(),
                            writes,
                            around.loop().nowNs() + ATTEMPT.toNanos(),
                            Numbered.Sender.ANY_NODE,
                            this::maySend);
                    return around.offload()
                            .run(bytes, () -> List.of(around.cluster().append(request)))
                            .thenCompose(List::getFirst)
                            .thenApply(Appended::all);
                })
                .whenComplete((acks, error) -> producers.giveBack(turn, error != null));
    }

    private boolean maySend() {
        return around.cluster().aliasesVersion() <= AliasHistory.storedVersion(around.state()) && run.isOwned();
    }

    private Done requireApplied(Sent sent) {
        for (int place = 0; place < sent.acks().size(); place++) {
            Outcome outcome = sent.outcomes().get(place);
            if (outcome.isRefusal()) {
                Ack ack = sent.acks().get(place);
                throw Failure.invalid(
                        "[" + run.name + "] rejects the document " + JobViews.placeOf(ack.shard(), ack.position()));
            }
            if (!outcome.isKnown()) {
                throw Failure.retryable("no replica has told what its writes did");
            }
        }
        return Done.DONE;
    }
}
