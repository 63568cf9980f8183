package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Segment;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when a witness on a new disk no longer lacks a note that a takeover could need. A node that the cluster has never had lacks
 * none. For any other, each shard must have been taken over since, or have had an owner that was up for long enough to have its tail
 * recorded in the {@link StoredTails}.
 */
final class NewDiskWatch {
    private static final Duration RECORDED_AFTER = Duration.ofSeconds(5);

    final CompletableFuture<Done> caughtUp = new CompletableFuture<>();

    private final Loop loop;
    private final Metadata metadata;
    private final String witness;
    private @Nullable ClusterState first;

    /** Make it before the node joins. */
    NewDiskWatch(Loop loop, Metadata metadata, String witness) {
        this.loop = loop;
        this.metadata = metadata;
        this.witness = witness;
        metadata.onChange(this::observe);
        observe();
    }

    private void observe() {
        ClusterState state = metadata.state();
        if (caughtUp.isDone() || state.version() == 0) {
            return;
        }
        if (first == null) {
            first = state;
            awaitOwners(false);
        }
        if (!first.members().containsKey(witness) || state.shards().stream().allMatch(this::hasNoOlderWrites)) {
            finish();
        }
    }

    private boolean hasNoOlderWrites(Shard shard) {
        Shard then = first == null ? shard : first.shard(shard.number());
        Segment open = then.chain().open();
        return (open == null && !then.chain().isRebuilding())
                || (shard.isOpen()
                        && (open == null || shard.chain().epoch() > open.id().epoch()));
    }

    /** A new leader shows a dead owner as up for a moment, so the metadata must have answered the time before too. */
    private void awaitOwners(boolean hasSynced) {
        loop.schedule(RECORDED_AFTER, () -> {
            if (!caughtUp.isDone()) {
                loop.when(metadata.sync(), state -> judgeOwners(state, hasSynced), failure -> awaitOwners(false));
            }
        });
    }

    private void judgeOwners(ClusterState state, boolean hasSynced) {
        if (hasSynced && state.shards().stream().allMatch(shard -> hasNoOlderWrites(shard) || isOwned(shard, state))) {
            finish();
        } else {
            awaitOwners(true);
        }
    }

    private void finish() {
        first = null;
        caughtUp.complete(Done.DONE);
    }

    private static boolean isOwned(Shard shard, ClusterState state) {
        Member owner = state.members().get(shard.owner());
        return shard.isOpen() && owner != null && owner.up();
    }
}
