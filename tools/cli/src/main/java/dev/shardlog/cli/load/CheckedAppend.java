package dev.shardlog.cli.load;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.client.api.Rejections;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.PlainLog;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Asks the indexers which rows of a batch they refused, once it is appended. A load goes on without them if it has to. */
public final class CheckedAppend {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Executor AFTER_PAUSE = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    private final Function<List<Ack>, CompletableFuture<Rejections>> ask;
    private final Duration patience;
    private final AtomicBoolean probing = new AtomicBoolean();

    /** Why the last question got no answer. Waiting again for each batch would slow the load to a crawl. */
    private volatile @Nullable Failure unanswered;

    public CheckedAppend(Function<List<Ack>, CompletableFuture<Rejections>> ask) {
        this(ask, PATIENCE);
    }

    CheckedAppend(Function<List<Ack>, CompletableFuture<Rejections>> ask, Duration patience) {
        this.ask = ask;
        this.patience = patience;
    }

    CompletableFuture<Rejections> check(CompletableFuture<List<Ack>> appended) {
        return appended.thenCompose(acks -> {
            Failure earlier = unanswered;
            if (earlier != null) {
                probe(acks, earlier);
                return completedFuture(unchecked(acks, earlier));
            }
            return persist(acks, System.nanoTime())
                    .orTimeout(patience.toNanos(), TimeUnit.NANOSECONDS)
                    .exceptionally(error -> {
                        Failure failure = error instanceof TimeoutException
                                ? Failure.unknown("no answer in time")
                                : Failure.of(error);
                        unanswered = failure;
                        return unchecked(acks, failure);
                    });
        });
    }

    private CompletableFuture<Rejections> persist(List<Ack> acks, long startNs) {
        return ask.apply(acks)
                .exceptionallyCompose(error ->
                        Failure.of(error).isTransient() && System.nanoTime() - startNs < patience.toNanos()
                                ? completedFuture(acks).thenComposeAsync(again -> persist(again, startNs), AFTER_PAUSE)
                                : failedFuture(error));
    }

    /** Keeps one question open that nobody waits for, so that later batches are checked once the indexers are back. */
    private void probe(List<Ack> acks, Failure earlier) {
        if (earlier.isTransient() && probing.compareAndSet(false, true)) {
            var _ = ask.apply(acks).whenComplete((answer, error) -> {
                if (error == null) {
                    unanswered = null;
                }
                probing.set(false);
            });
        }
    }

    /** A plain log refuses the question, and has no mapping that a row could fail to fit. */
    private static Rejections unchecked(List<Ack> acks, Failure cause) {
        return PlainLog.isRefusal(cause) ? Rejections.NONE : new Rejections(List.of(), acks.size());
    }
}
