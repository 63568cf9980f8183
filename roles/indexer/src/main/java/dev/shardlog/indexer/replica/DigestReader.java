package dev.shardlog.indexer.replica;

import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.apply.Feeds;
import dev.shardlog.indexer.apply.Waiters;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Worker;
import java.util.concurrent.CompletableFuture;

/** Stops a replica's shard at a position and hashes its documents there, so that replicas can be compared. */
public final class DigestReader {
    private final IndexerContext around;
    private final Replica replica;
    private final Worker applyWorker;
    private final Applier applier;
    private final Feeds feeds;
    private final Waiters waiters;

    DigestReader(
            IndexerContext around, Replica replica, Worker applyWorker, Applier applier, Feeds feeds, Waiters waiters) {
        this.around = around;
        this.replica = replica;
        this.applyWorker = applyWorker;
        this.applier = applier;
        this.feeds = feeds;
        this.waiters = waiters;
    }

    public CompletableFuture<Long> hold(int shard) {
        int slot = replica.slotOf(shard);
        feeds.hold(slot, replica.applied()[slot]);
        return replica.run(applyWorker, () -> applier.position(slot));
    }

    public CompletableFuture<IndexerMessages.Digest> digest(int shard, long position) {
        int slot = replica.slotOf(shard);
        feeds.hold(slot, position);
        return waiters.until(() -> replica.applied()[slot] >= position)
                .thenCompose(reached -> replica.run(applyWorker, () -> {
                    if (applier.position(slot) != position) {
                        throw Failure.retryable(around.name() + " is past position " + position);
                    }
                    return applier.capture(slot);
                }))
                .whenComplete((captured, error) -> feeds.release(slot))
                .thenCompose(captured -> replica.run(around.chores(), captured::compute));
    }
}
