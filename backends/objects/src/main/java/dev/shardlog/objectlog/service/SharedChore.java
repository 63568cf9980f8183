package dev.shardlog.objectlog.service;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a chore one at a time. Callers share a run that has not yet begun, so each gets one that began after its call. */
public final class SharedChore {
    private final Loop loop;
    private final Supplier<CompletableFuture<?>> chore;
    private CompletableFuture<Done> running = Done.now();
    private @Nullable CompletableFuture<Done> next;

    public SharedChore(Loop loop, Supplier<CompletableFuture<?>> chore) {
        this.loop = loop;
        this.chore = chore;
    }

    public boolean isIdle() {
        return running.isDone();
    }

    public CompletableFuture<Done> run() {
        if (next != null) {
            return next;
        }
        CompletableFuture<Done> result = new CompletableFuture<>();
        next = result;
        Runnable begin = () -> {
            next = null;
            running = result;
            loop.when(chore.get(), any -> result.complete(Done.DONE), result::completeExceptionally);
        };
        loop.after(running, () -> loop.execute(begin));
        return result;
    }
}
