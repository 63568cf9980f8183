package dev.shardlog.query.names;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Done;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Records that the metadata {@linkplain Creations#areComplete has every index}, after an upgrade or a time without room. It lives on a loop. */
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
        if (running.isDone() && !Creations.areComplete(state) && Creations.mayComplete(state)) {
            running =
                    documents.awaitApplied().thenCompose(applied -> access.metadata.commit(Creations.complete(state)));
            access.loop.detach(running);
        }
    }
}
