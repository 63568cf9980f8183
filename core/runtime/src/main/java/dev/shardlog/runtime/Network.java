package dev.shardlog.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Requests and answers between nodes. Any message may be lost, delayed, doubled or reordered, and a request may take
 * effect long after its caller gave up.
 *
 * <p>A call never throws and never completes before it returns. It fails with the handler's {@link Failure}, with
 * {@code UNKNOWN} after a timeout or a broken connection, with {@code OVERLOADED} when too much is queued for that
 * peer, or with {@code RETRYABLE} when the peer does not serve the request yet.
 */
public interface Network {
    /** The largest encoded request or answer. */
    int MAX_MESSAGE_BYTES = 128 << 20;

    /** Answers a request, optionally sending early parts of the answer. It may throw a {@link Failure}. */
    interface Handler<Q, R> {
        CompletableFuture<R> answer(Q request, Consumer<R> earlyParts);
    }

    /** Sends a request. No early part is delivered after the call completes. */
    <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts);

    default <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
        return call(to, request, timeout, part -> {});
    }

    /** Sets the handler for a type of request, replacing any earlier one. */
    <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler);

    default <Q extends Request<R>, R> void serve(Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        serveInParts(type, (request, earlyParts) -> handler.apply(request));
    }
}
