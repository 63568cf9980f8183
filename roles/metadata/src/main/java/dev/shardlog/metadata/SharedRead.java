package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one linearizable read answer many callers. Every get and search of the cluster asks for one, and each costs the leader
 * a round with its followers. A caller joins only a read that has not begun, since an earlier one might miss a commit.
 */
final class SharedRead<T> {
    private final Loop loop;
    private final Supplier<CompletableFuture<T>> read;
    private final Trigger begin;
    private @Nullable CompletableFuture<T> next;

    SharedRead(Loop loop, Supplier<CompletableFuture<T>> read) {
        this.loop = loop;
        this.read = read;
        this.begin = new Trigger(loop, MetadataProtocol.READ_GAP, this::begin);
    }

    CompletableFuture<T> join() {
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
