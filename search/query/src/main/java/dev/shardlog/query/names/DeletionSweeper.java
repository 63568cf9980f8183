package dev.shardlog.query.names;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.documents.mapping.Deletion;
import dev.shardlog.documents.mapping.DropBounds;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Done;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Removes each {@link Deletion} from the metadata once no replica can start from before its drops. It lives on a loop. */
final class DeletionSweeper {
    /** Deletions whose drops lie below these tails. */
    private record Logged(List<String> keys, Map<Integer, Long> tails) {
        boolean isInSnapshots(ClusterState state) {
            return state.layout()
                    .all()
                    .allMatch(partition -> partition.shards().stream()
                            .allMatch(shard -> SnapshotPointers.positionOf(state, partition.id(), shard)
                                    >= Access.tailIn(tails, shard)));
        }
    }

    private static final Duration PATROL = Duration.ofSeconds(30);
    private static final int MOST_AT_ONCE = 16_384;

    private final Access access;
    private CompletableFuture<?> running = Done.now();
    private @Nullable Logged logged;

    DeletionSweeper(Access access) {
        this.access = access;
    }

    void start() {
        access.loop.every(PATROL, () -> {
            if (running.isDone()) {
                running = advance(access.metadata.state());
                access.loop.detach(running);
            }
        });
    }

    private CompletableFuture<?> advance(ClusterState state) {
        if (state.shards().stream().anyMatch(shard -> !shard.chain().gaps().isEmpty()) && Bases.areKept(state)) {
            return Done.now(); // A restore may cross that gap from an older base.
        }
        if (logged == null) {
            return findLogged(state);
        }
        return logged.isInSnapshots(state) ? remove(logged, state).thenRun(() -> logged = null) : Done.now();
    }

    private CompletableFuture<?> findLogged(ClusterState state) {
        List<String> keys = Deletion.all(state).entrySet().stream()
                .filter(deletion -> deletion.getValue().isLogged(state))
                .map(Map.Entry::getKey)
                .limit(MOST_AT_ONCE)
                .toList();
        return keys.isEmpty()
                ? Done.now()
                : access.tailsOf(state.shardNumbers()).thenAccept(tails -> logged = new Logged(keys, tails));
    }

    /** Another node may have been first. */
    private CompletableFuture<?> remove(Logged done, ClusterState state) {
        List<String> left =
                done.keys().stream().filter(state.values()::containsKey).toList();
        return left.isEmpty()
                ? Done.now()
                : access.metadata.commit(DropBounds.removing(state, left, shard -> Access.tailIn(done.tails(), shard)));
    }
}
