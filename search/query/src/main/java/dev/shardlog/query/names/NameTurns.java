package dev.shardlog.query.names;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.MemoryQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Commits this node's changes of names one at a time. Any two that are made from the same state conflict, so many at once would
 * mostly lose, again and again. It lives on a loop.
 */
final class NameTurns {
    private final Access access;
    private final MemoryQueue queue;

    NameTurns(Access access) {
        this.access = access;
        this.queue = new MemoryQueue(access.loop, 1);
    }

    /** Gives {@code commit} the latest state that this node has, once the commits before it have ended. */
    <T> CompletableFuture<T> take(Function<ClusterState, CompletableFuture<T>> commit) {
        CompletableFuture<MemoryQueue.Grant> turn = queue.take(1);
        return access.loop
                .within(ReplicaSelector.PATIENCE, "waiting for other changes", turn)
                .exceptionally(late -> {
                    throw Failure.retryable(
                            "nothing was changed: " + Failure.of(late).getMessage());
                })
                .thenCompose(given -> commit.apply(access.metadata.state()))
                .whenComplete((result, error) -> access.loop.detach(turn.thenAccept(MemoryQueue.Grant::release)));
    }
}
