package dev.shardlog.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets one costly read answer many callers. A caller joins only a read that has not begun, since an earlier one might miss a change. */
public final class SharedRead<T> {
    private final Loop loop;
    private final Supplier<CompletableFuture<T>> read;
    private final Trigger begin;
    private @Nullable CompletableFuture<T> next;

    /** Reads begin at least {@code gap} apart. After one that served a single caller, the next may begin at its end. */
    public SharedRead(Loop loop, Duration gap, Supplier<CompletableFuture<T>> read) {
        this.loop = loop;
        this.read = read;
        this.begin = new Trigger(loop, gap, this::begin);
    }

    public CompletableFuture<T> join() {
        if (next == null) {
            next = new CompletableFuture<>();
        }
        begin.request();
        return next;
    }

    private void begin() {
        CompletableFuture<T> round = requireNonNull(next);
        next = null;
        loop.when(
                completedFuture(read).thenCompose(Supplier::get).whenComplete((value, error) -> begin.hurryIfLone()),
                round::complete,
                round::completeExceptionally);
    }
}
