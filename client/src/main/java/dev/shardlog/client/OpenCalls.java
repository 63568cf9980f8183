package dev.shardlog.client;

import dev.shardlog.runtime.Failure;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The futures that callers hold. A loop that has stopped runs nothing more, so they are failed from here. Any thread may call. */
@SuppressWarnings("UndefinedEquals") // A future equals only itself, which is what is meant.
final class OpenCalls {
    private final Set<CompletableFuture<?>> open = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Failure end;

    void add(CompletableFuture<?> call) {
        open.add(call);
        Failure cause = end;
        if (cause != null) {
            fail(call, cause);
        }
    }

    <T> void complete(CompletableFuture<T> call, T value) {
        call.complete(value);
        open.remove(call);
    }

    void fail(CompletableFuture<?> call, Failure cause) {
        call.completeExceptionally(cause);
        open.remove(call);
    }

    /** Fails those that are open, and all later ones. */
    void end(Failure cause) {
        end = cause;
        open.forEach(call -> fail(call, cause));
    }
}
