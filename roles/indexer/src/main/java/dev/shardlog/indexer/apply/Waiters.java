package dev.shardlog.indexer.apply;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Requests that wait, for a bounded time, until a replica has come far enough. */
public final class Waiters {
    private static final int MAX_WAITING = 4096;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private record Waiter(BooleanSupplier condition, long sinceNs, CompletableFuture<Done> result) {}

    private final Loop loop;
    private final String who;
    private List<Waiter> waiting = new ArrayList<>();

    public Waiters(Loop loop, String who) {
        this.loop = loop;
        this.who = who;
    }

    public CompletableFuture<Done> until(BooleanSupplier condition) {
        if (condition.getAsBoolean()) {
            return Done.now();
        }
        if (waiting.size() >= MAX_WAITING) {
            return failedFuture(new Failure(Failure.Kind.OVERLOADED, "too many requests wait for " + who));
        }
        Waiter waiter = new Waiter(condition, loop.nowNs(), new CompletableFuture<>());
        waiting.add(waiter);
        return waiter.result();
    }

    public boolean isEmpty() {
        return waiting.isEmpty();
    }

    public void check(boolean giveUp) {
        List<Waiter> all = waiting;
        waiting = new ArrayList<>();
        for (Waiter waiter : all) {
            if (!giveUp && waiter.condition().getAsBoolean()) {
                waiter.result().complete(Done.DONE);
            } else if (giveUp || loop.hasElapsed(waiter.sinceNs(), PATIENCE)) {
                waiter.result().completeExceptionally(Failure.retryable(who + " is behind the log"));
            } else {
                waiting.add(waiter);
            }
        }
    }
}
