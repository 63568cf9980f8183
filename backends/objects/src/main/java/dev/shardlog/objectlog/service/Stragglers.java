package dev.shardlog.objectlog.service;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A takeover waits for the slowest of dozens of calls to the bucket. The last few are made again, which adds little to a loop or a store that is busy. */
public final class Stragglers {
    private static final Duration LATE = Duration.ofMillis(60);
    private static final int FEW = 8;

    private final Loop loop;
    private int open;

    public Stragglers(Loop loop) {
        this.loop = loop;
    }

    /** Gives the first answer. It fails only if the first attempt does. */
    public <T> CompletableFuture<T> twiceIfLast(Supplier<CompletableFuture<T>> attempt) {
        CompletableFuture<T> first = new CompletableFuture<>();
        open++;
        loop.when(attempt.get(), first::complete, first::completeExceptionally);
        loop.schedule(LATE, () -> repeatIfLast(attempt, first));
        return first.whenComplete((answer, error) -> open--);
    }

    private <T> void repeatIfLast(Supplier<CompletableFuture<T>> attempt, CompletableFuture<T> first) {
        if (first.isDone()) {
            return;
        }
        if (open <= FEW) {
            loop.when(attempt.get(), first::complete, failure -> {});
        } else {
            loop.schedule(LATE.dividedBy(3), () -> repeatIfLast(attempt, first));
        }
    }
}
