package dev.shardlog.gateway.http;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of when a request was sent, and of whether its caller still waits.
 *
 * @param estimateNs when it reached the node, for its deadline
 * @param earliestNs the start of the stall that it may have lain through; otherwise when it was read
 * @param version of the metadata that the node had then
 * @param nextVersion the version that a request would get if it were read now
 * @param maySend whether its writes may go to a shard now: not while a stall may have outlasted its caller
 * @param connection null if it came on none
 */
public record Arrival(
        long estimateNs,
        long earliestNs,
        long version,
        boolean followsStall,
        LongSupplier nextVersion,
        BooleanSupplier hungUp,
        BooleanSupplier maySend,
        @Nullable ConnectionDate connection) {
    /** Far below any stock client's timeout. */
    static final Duration PROMPT = Duration.ofSeconds(2);

    private static final Duration TURN = Duration.ofMillis(1);

    public Arrival(
            long estimateNs,
            long earliestNs,
            long version,
            boolean followsStall,
            LongSupplier nextVersion,
            BooleanSupplier hungUp,
            BooleanSupplier maySend) {
        this(estimateNs, earliestNs, version, followsStall, nextVersion, hungUp, maySend, null);
    }

    public Arrival with(@Nullable ConnectionDate date) {
        return new Arrival(estimateNs, earliestNs, version, followsStall, nextVersion, hungUp, maySend, date);
    }

    /** Whether it is too soon for a caller that keeps its connection open to have had an answer elsewhere. */
    boolean isPrompt(Loop loop) {
        return !loop.hasElapsed(earliestNs, PROMPT);
    }

    /** Whether nothing has held it up so far, neither a stall nor a slow link. */
    boolean isUndelayed(Loop loop) {
        return !loop.hasElapsed(earliestNs, Arrivals.LEAST_STALL);
    }

    /** Completes once this node dates no further request before a version that it has. That takes until its stalls are forgotten. */
    CompletableFuture<Done> awaitDating(Loop loop, long from) {
        return loop.retry(
                Arrivals.TICK,
                () -> true,
                () -> nextVersion.getAsLong() >= from
                        ? Done.now()
                        : failedFuture(Failure.retryable("this node has just stalled")));
    }

    /** A caller that has given up may have had its answer from another node, and gone on to other requests. */
    public void requireCaller() {
        if (hungUp.getAsBoolean()) {
            throw Failure.retryable(
                    "nothing was changed, because the connection was closed before the request was carried out");
        }
    }

    /** A write that has lain through a stall could undo later ones, which its caller has sent through other nodes. */
    public CompletableFuture<Done> admitWrite(Loop loop, Metadata metadata) {
        return followsStall
                ? afterNextRead(loop).thenApply(read -> {
                    requireCaller();
                    if (!isPrompt(loop) && AliasHistory.hasChangedSince(metadata.state(), version)) {
                        throw Failure.retryable(
                                "nothing was changed, because an alias was moved or an index deleted while this node was stalled");
                    }
                    return read;
                })
                : Done.now();
    }

    /** Lets the loop read an end of the connection that came with the request. One timer may fire before it reads again. */
    static CompletableFuture<Done> afterNextRead(Loop loop) {
        return loop.sleep(TURN).thenCompose(first -> loop.sleep(TURN));
    }
}
