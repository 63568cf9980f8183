package dev.shardlog.bench.load;

import dev.shardlog.bench.Stage;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.bench.verdict.RunHistory;
import dev.shardlog.bench.verdict.Sent;
import dev.shardlog.client.Producer;
import dev.shardlog.protocol.Ack;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** One producer, with its writes entered in the history as they are sent and acknowledged. Any thread may call. */
public final class Sender {
    private final Stage stage;
    private final LoadClients traffic;
    private final Producer producer;
    private final @Nullable GroupTally group;
    /** Null once acknowledged, since the order in real time then covers the next. So it does not outlive a collection. */
    private final AtomicReferenceArray<@Nullable Sent> lastByShard;

    private final AtomicInteger unended = new AtomicInteger();
    private volatile boolean crashed;
    private volatile boolean retired;

    Sender(Stage stage, LoadClients traffic, Producer producer, @Nullable GroupTally group) {
        this.group = group;
        this.stage = stage;
        this.traffic = traffic;
        this.producer = producer;
        this.lastByShard = new AtomicReferenceArray<>(stage.shards());
    }

    /** Never waits for the cluster. The lock makes the history's order the producer's. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback takes every outcome.
    public synchronized void send(DueWrites batch) {
        if (!traffic.admit(batch)) {
            for (int part = 0; part < batch.shards.length; part++) {
                never(batch, part);
            }
            batch.end(false);
            return;
        }
        for (int part = 0; part < batch.shards.length; part++) {
            int shard = batch.shards[part];
            batch.parts[part] = stage.history().of(shard).ledger().sending(batch.hashes[part], lastByShard.get(shard));
            lastByShard.setRelease(shard, batch.parts[part]);
        }
        unended.incrementAndGet();
        producer.append(batch.takeWrites(), (write, ack) -> acked(batch, write, ack))
                .whenComplete((acks, error) -> ended(batch, error));
    }

    /** Ends its life: at once in a crash, and otherwise when its writes are acknowledged. */
    void retire(boolean crash) {
        crashed = crash;
        retired = true;
        if (crash) {
            producer.close();
        }
    }

    boolean isFinished() {
        return retired && unended.get() == 0;
    }

    Producer producer() {
        return producer;
    }

    /** Closes the producer. A resend that got another answer has failed it, which an empty append brings out. */
    void close() {
        CompletableFuture<List<Ack>> probe = producer.append(List.of());
        if (probe.isCompletedExceptionally()) {
            judge(Failure.of(probe.exceptionNow()), Failure.Kind.CONFLICT);
        }
        if (group != null) {
            group.ended(producer);
        }
        producer.close();
    }

    private void acked(DueWrites batch, int write, Ack ack) {
        int part = batch.partLedBy[write];
        if (part < 0) {
            return;
        }
        if (ack.shard() != batch.shards[part]) {
            stage.verdict()
                    .broken(Promise.ACKNOWLEDGED_WRITES_ARE_SAVED, ack + " is not of shard " + batch.shards[part]);
        }
        RunHistory.OfShard history = stage.history().of(batch.shards[part]);
        recordWait(batch, part, stage.clock().nowS() - batch.dueS);
        history.ledger().acked(batch.parts[part], ack.position(), ack.timestamp());
        batch.answered[part] = true;
        lastByShard.compareAndSet(batch.shards[part], batch.parts[part], null);
    }

    private void ended(DueWrites batch, @Nullable Throwable error) {
        try {
            if (error != null) {
                abandon(batch, Failure.of(error));
            }
        } catch (RuntimeException unexpected) {
            stage.workers().fail(unexpected);
        }
        traffic.release(batch);
        unended.decrementAndGet();
        batch.end(error == null);
    }

    private void abandon(DueWrites batch, Failure cause) {
        for (int part = 0; part < batch.shards.length; part++) {
            if (!batch.answered[part]) {
                stage.history().of(batch.shards[part]).ledger().abandoned(batch.parts[part]);
                // Nobody waits for the writes of a producer that has crashed.
                if (!crashed) {
                    never(batch, part);
                }
            }
        }
        judge(cause, cause.kind());
    }

    private void judge(Failure cause, Failure.Kind only) {
        if (cause.kind() == Failure.Kind.CONFLICT) {
            stage.verdict().broken(Promise.RESENDS_GET_THE_SAME_ACKS, cause.getMessage());
        } else if (cause.kind() == only && !crashed) {
            stage.verdict().broken(Promise.WRITES_FINISH, "a batch was never acknowledged: " + cause.getMessage());
        }
    }

    private void never(DueWrites batch, int part) {
        recordWait(batch, part, Double.POSITIVE_INFINITY);
    }

    private void recordWait(DueWrites batch, int part, double waitS) {
        int writes = batch.hashes[part].length;
        stage.history().of(batch.shards[part]).waits().record(batch.dueS, waitS, writes);
        if (group != null) {
            group.waits().record(batch.dueS, waitS, writes);
        }
    }
}
