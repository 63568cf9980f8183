package dev.shardlog.query;

import dev.shardlog.query.messages.PinMessages;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Moves the cursors of scrolls, which their homes keep. A page is first reserved. If that is not confirmed, the client gets a
 * retryable failure and the page is freed; otherwise it gets the page and the cursor moves. Either way no lost message skips or
 * repeats a page. It lives on a loop.
 */
final class ScrollCursors {
    /** A gateway that has died never says what became of the page that it reserved. */
    private static final Duration LONGEST_RESERVATION = Duration.ofMinutes(1);

    private final Access access;
    private final PinClient pins;

    ScrollCursors(PinClient pins) {
        this.access = pins.access;
        this.pins = pins;
    }

    /** Waits a while if another request has reserved the next page. */
    CompletableFuture<PinClient.Pin> recall(String token, PinId id, long keepMillis) {
        long startNs = access.loop.nowNs();
        AtomicLong firstSeenNs = new AtomicLong(Long.MAX_VALUE);
        return access.persist(() -> pins.recall(token, id, keepMillis).thenApply(pin -> {
            Long since = pin.cursor().reservedMicros();
            if (since == null) {
                return pin;
            }
            long seenNs = firstSeenNs.accumulateAndGet(access.loop.nowNs(), Math::min);
            // A home that has only just woken may not have heard from the gateway yet.
            boolean abandoned = access.metadata.nowMicros() - since > TimeUnit.MICROSECONDS.convert(LONGEST_RESERVATION)
                    && access.loop.hasElapsed(seenNs, ReplicaSelector.PATIENCE.dividedBy(2))
                    && access.loop.hasElapsed(startNs, ReplicaSelector.PATIENCE);
            throw abandoned
                    ? PinMessages.missing("the node that took the scroll's last page has not said whether it gave it")
                    : Failure.retryable("another request is taking this page of the scroll");
        }));
    }

    PinMessages.Cursor reservationOf(PinClient.Pin pin, long attempt) {
        return pin.cursor().reservedBy(attempt, access.metadata.nowMicros());
    }

    /** If it fails, the page can be asked for again. */
    CompletableFuture<Done> move(String token, PinId id, PinMessages.Cursor reserved, PinMessages.Cursor moved) {
        PinMessages.Advance reserve = new PinMessages.Advance(token, id.key(), reserved);
        return pins.askHome(id, reserve)
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    if (failure.kind() == Failure.Kind.NOT_FOUND) {
                        throw failure;
                    }
                    // It may yet arrive, so it is made sure of, and then undone.
                    access.loop.detach(pins.tellHome(id, reserve)
                            .thenCompose(held ->
                                    pins.tellHome(id, new PinMessages.Advance(token, id.key(), reserved.freed()))));
                    throw Failure.retryable(failure.getMessage());
                })
                .thenCompose(held -> access.loop
                        .within(
                                ReplicaSelector.PATIENCE,
                                "moving a scroll's cursor",
                                pins.tellHome(id, new PinMessages.Advance(token, id.key(), moved)))
                        .exceptionally(error -> {
                            var _ = Failure.of(error);
                            return Done.DONE;
                        }));
    }
}
