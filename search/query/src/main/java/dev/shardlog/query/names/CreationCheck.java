package dev.shardlog.query.names;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.documents.mapping.RecoveredNames;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Done;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Records that the metadata {@linkplain Creations#areComplete has every index}, after an upgrade or a time without room.
 * It does the same for {@linkplain RecoveredNames#holdWrites deletions}, after a recovery. It lives on a loop.
 */
public final class CreationCheck {
    private static final Duration PATROL = Duration.ofSeconds(1);

    private final Access access;
    private final DocumentClient documents;
    private CompletableFuture<?> running = Done.now();

    public CreationCheck(DocumentClient documents) {
        this.access = documents.access;
        this.documents = documents;
    }

    public void start() {
        access.loop.every(PATROL, this::patrol);
        // A new cluster is then complete before its first write, with no help from an indexer.
        access.metadata.onChange(this::patrol);
    }

    private void patrol() {
        ClusterState state = access.metadata.state();
        if (RecoveredNames.holdWrites(state)) {
            commitOnceApplied(RecoveredNames.release());
        } else if (RecoveredNames.isSettled(state)) {
            run(() -> access.metadata.commit(RecoveredNames.release()));
        } else if (!Creations.areComplete(state) && Creations.mayComplete(state)) {
            commitOnceApplied(Creations.complete(state));
        }
    }

    private void commitOnceApplied(Command command) {
        run(() -> documents.awaitApplied().thenCompose(applied -> access.metadata.commit(command)));
    }

    private void run(Supplier<CompletableFuture<?>> step) {
        if (running.isDone()) {
            running = step.get();
            access.loop.detach(running);
        }
    }
}
