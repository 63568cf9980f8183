package dev.shardlog.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends writes exactly once. Within a shard, they are logged in the order of the calls. Any thread may call, without
 * waiting for earlier calls to finish. A write may name an alias, and then goes to its write index.
 *
 * <p>Futures complete on the client's own thread, so what follows them must not block. A future fails with a
 * {@link Failure}:
 *
 * <ul>
 *   <li>{@code INVALID}, {@code TOO_LARGE} or {@code OVERLOADED}: none of the call's writes is in the log, and the producer
 *       goes on.
 *   <li>Anything else: the producer has failed for good, because it ran out of patience or was closed. Its
 *       unacknowledged writes may or may not be in the log, but none is there twice, and in each shard they are a prefix
 *       of what was appended.
 * </ul>
 */
public final class Producer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Producer.class);
    private static final AckListener NOBODY = (write, ack) -> {};

    private final Loop loop;
    private final Router router;
    private final Dispatcher dispatcher;
    private final Flow flow;
    private final OpenCalls calls;
    private final AtomicLong bufferedBytes = new AtomicLong();

    public Producer(Loop loop, Router router, ProducerOptions options) {
        this(loop, router, options, new OpenCalls());
    }

    Producer(Loop loop, Router router, ProducerOptions options, OpenCalls calls) {
        this.calls = calls;
        this.loop = loop;
        this.router = router;
        this.dispatcher = new Dispatcher(loop, router, options);
        this.flow = dispatcher.flow;
    }

    /** Completes when every write is durable, with one ack for each, in order. */
    public CompletableFuture<List<Ack>> append(List<Write> writes) {
        return append(writes, NOBODY);
    }

    /** An exception from the listener is logged, and changes nothing. */
    public CompletableFuture<List<Ack>> append(List<Write> writes, AckListener listener) {
        try {
            WriteRules.check(writes);
            return submit(writes, (write, ack) -> tell(listener, write, ack));
        } catch (Failure refusal) {
            return failedFuture(refusal);
        }
    }

    private static void tell(AckListener listener, int write, Ack ack) {
        try {
            listener.acked(write, ack);
        } catch (Throwable thrown) {
            LOG.warn("an AckListener has thrown", thrown);
        }
    }

    /** Encodes on the caller's thread, by the aliases that are known now. */
    private CompletableFuture<List<Ack>> submit(List<Write> writes, AckListener listener) {
        Aliases aliases = router.aliases();
        Write[] resolved = writes.toArray(Write[]::new);
        boolean whole = true;
        for (int place = 0; place < resolved.length && !aliases.byName().isEmpty(); place++) {
            String index = aliases.indexOf(resolved[place].index());
            whole &= index != null;
            resolved[place] = index == null ? resolved[place] : resolved[place].to(index);
        }
        Aliases resolvedBy = whole ? aliases : null;
        Submission submission = new Submission(writes, listener);
        List<Submission.Part> parts = submission.split(resolved, router.shards());
        Submission.checkSizes(parts);
        long bytes = reserve(parts);
        // The caller's copy completes after the buffer is freed, and cancelling it cannot free the buffer early.
        CompletableFuture<List<Ack>> result = new CompletableFuture<>();
        calls.add(result);
        loop.when(
                submission.result,
                acks -> {
                    bufferedBytes.addAndGet(-bytes);
                    calls.complete(result, acks);
                },
                failure -> {
                    bufferedBytes.addAndGet(-bytes);
                    calls.fail(result, failure);
                });
        loop.execute(() -> dispatcher.add(submission, parts, resolvedBy));
        return result;
    }

    /** How many times writes have been sent, first attempts included and audits left out. */
    public long attempts() {
        return flow.attempts();
    }

    /** How many times it has asked an overloaded shard for a turn, which sends no writes. */
    public long turnRequests() {
        return flow.turnRequests();
    }

    /** The longest that one attempt has waited for its acknowledgement, its refusal or its timeout. */
    public Duration slowestAnswer() {
        return Duration.ofNanos(flow.slowestAnswerNs());
    }

    /** How many acknowledged entries have been sent again and got the same answer. */
    public long audits() {
        return flow.audits();
    }

    /** Fails whatever is not acknowledged yet. Wait for the futures first to be sure of them. */
    @Override
    public void close() {
        loop.execute(() -> flow.fail(Failure.unknown("the producer was closed")));
    }

    /** Returns how many bytes it took. */
    private long reserve(List<Submission.Part> parts) {
        Failure failure = flow.failure();
        if (failure != null) {
            throw failure;
        }
        long bytes = 0;
        for (Submission.Part part : parts) {
            bytes += part.bytes;
        }
        long buffered = bufferedBytes.addAndGet(bytes);
        if (buffered > flow.options.bufferBytes() && buffered > bytes) {
            bufferedBytes.addAndGet(-bytes);
            throw new Failure(
                    Failure.Kind.OVERLOADED,
                    "the producer's buffer of " + flow.options.bufferBytes() + " bytes is full");
        }
        return bytes;
    }
}
