package dev.shardlog.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A producer that outlives its process. It numbers its requests by its source's offsets, so its next run learns from the log
 * itself where to go on. Taking a name fences its earlier holder. Any thread may call.
 *
 * {@snippet :
 * NamedProducer feed = client.takeProducer("prices", ProducerOptions.DEFAULT).join();
 * long done = feed.sequence();
 * long until = feed.pending().orElse(done + 1000);
 * feed.append(until, writesOf(source, done, until)).join();
 * }
 *
 * <p>It has one request under way at a time; several names work side by side. After {@code INVALID} or {@code TOO_LARGE}, nothing
 * of the call is in the log and the producer goes on. Any other failure ends it: {@code CONFLICT} if it is fenced or has sent
 * other content for a sequence, {@code GONE} after an accepted loss, and a transient one when its patience has run out.
 */
public final class NamedProducer {
    private final Loop loop;
    private final Router router;
    private final ProducerOptions options;
    private final ProducerEpoch holder;
    private final OpenCalls calls;
    private final AtomicBoolean busy = new AtomicBoolean();
    private volatile ProducerProgress progress;
    private volatile @Nullable Failure failure;

    public NamedProducer(
            Loop loop, Router router, ProducerOptions options, ProducerEpoch holder, ProducerProgress progress) {
        this(loop, router, options, holder, progress, new OpenCalls());
    }

    NamedProducer(
            Loop loop,
            Router router,
            ProducerOptions options,
            ProducerEpoch holder,
            ProducerProgress progress,
            OpenCalls calls) {
        this.loop = loop;
        this.router = router;
        this.options = options;
        this.holder = holder;
        this.progress = progress;
        this.calls = calls;
    }

    /** That of the last request that is wholly in the log, from this holder or an earlier one; 0 if there is none. */
    public long sequence() {
        return progress.sequence();
    }

    /** That of a request which an earlier holder has left in part. It has to be appended first, with the same writes. */
    public OptionalLong pending() {
        Long pending = progress.pending();
        return pending == null ? OptionalLong.empty() : OptionalLong.of(pending);
    }

    /**
     * Completes when every write is durable, with one ack for each, in order.
     *
     * @param sequence any number above {@link #sequence}
     */
    public CompletableFuture<List<Ack>> append(long sequence, List<Write> writes) {
        List<Write> taken = List.copyOf(writes);
        if (!busy.compareAndSet(false, true)) {
            return failedFuture(Failure.invalid("a named producer sends one request at a time"));
        }
        try {
            check(sequence, taken);
        } catch (RuntimeException refusal) {
            busy.set(false);
            return failedFuture(refusal);
        }
        CompletableFuture<List<Ack>> result = new CompletableFuture<>();
        calls.add(result);
        long endNs = loop.nowNs() + options.patience().toNanos();
        // The first attempt is encoded on the caller's thread.
        CompletableFuture<Appended> first = attempt(sequence, taken, endNs);
        loop.execute(() -> loop.when(
                persist(first, sequence, taken, endNs, options.backoff()),
                acks -> {
                    progress = new ProducerProgress(sequence, null);
                    busy.set(false);
                    calls.complete(result, acks);
                },
                cause -> {
                    if (cause.kind() != Failure.Kind.INVALID && cause.kind() != Failure.Kind.TOO_LARGE) {
                        failure = cause;
                    }
                    busy.set(false);
                    calls.fail(result, cause);
                }));
        return result;
    }

    private void check(long sequence, List<Write> writes) {
        Failure ended = failure;
        Long pending = progress.pending();
        if (ended != null) {
            throw ended;
        }
        if (pending != null && sequence != pending) {
            throw Failure.invalid(ProducerProgress.unfinished(pending).getMessage());
        }
        if (sequence <= sequence()) {
            throw Failure.invalid("the sequence must be above " + sequence() + ", which is in the log");
        }
        if (writes.isEmpty()) {
            throw Failure.invalid("a request needs a write, since only writes record its sequence");
        }
        WriteRules.check(writes);
    }

    private CompletableFuture<Appended> attempt(long sequence, List<Write> writes, long endNs) {
        return router.append(Numbered.named(holder, sequence, writes, endNs));
    }

    private CompletableFuture<List<Ack>> persist(
            CompletableFuture<Appended> attempt, long sequence, List<Write> writes, long endNs, Duration pause) {
        return attempt.thenApply(Appended::all).exceptionallyCompose(error -> {
            if (!Failure.of(error).isTransient() || endNs - loop.nowNs() <= pause.toNanos()) {
                return failedFuture(error);
            }
            Duration next = Collections.min(List.of(pause.multipliedBy(2), options.maxBackoff()));
            CompletableFuture<Done> paused = new CompletableFuture<>();
            loop.schedule(pause, () -> paused.complete(Done.DONE));
            return paused.thenCompose(done -> persist(attempt(sequence, writes, endNs), sequence, writes, endNs, next));
        });
    }
}
