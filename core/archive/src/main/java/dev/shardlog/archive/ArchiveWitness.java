package dev.shardlog.archive;

import dev.shardlog.cluster.ArchiveCommand;
import dev.shardlog.cluster.ArchiveDoubt;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.Testimony;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.concurrent.CompletableFuture;

/** Tells the metadata leader what the archive holds. If that is a later history, the leader stops the cluster. */
final class ArchiveWitness {
    private static final String NAME = "the archive in the bucket";

    private final Metadata metadata;
    private final Archive archive;
    private boolean compared;
    private boolean settling;

    ArchiveWitness(Metadata metadata, Archive archive) {
        this.metadata = metadata;
        this.archive = archive;
    }

    /** Once is enough, since a running node takes no state that lacks what it has seen. */
    boolean hasCompared() {
        return compared;
    }

    /** Completes if the metadata has all that the archive has. */
    CompletableFuture<?> compare() {
        ClusterState state = metadata.state();
        ArchiveState known = ArchiveState.of(state);
        return archive.end(known.timeline(), known.claim().number())
                .thenCompose(end -> end.isEmpty() || Eras.includes(metadata.state(), end.get())
                        ? Done.now()
                        : metadata.testify(new Testimony(NAME, end.get())))
                .thenCombine(requireLatestTimeline(state), (included, latest) -> compared = true);
    }

    /** Lifts the {@link ArchiveDoubt} if the metadata has all that the archive has. It needs no join. */
    void settleDoubt(Loop loop) {
        long doubt = ArchiveDoubt.since(metadata.state());
        if (doubt > 0 && Eras.dispute(metadata.state()) == null && !settling) {
            settling = true;
            loop.after(
                    compare().thenCompose(same -> metadata.commit(new ArchiveCommand.Compared(doubt))),
                    () -> loop.schedule(loop.timings().heartbeat(), () -> settling = false));
        }
    }

    /** Completes unless a recovery has replaced this state's history. */
    CompletableFuture<Done> requireLatestTimeline(ClusterState state) {
        // This history has no such point. The recovered one accepts it, as it does any below its first version.
        Seen foreign = new Seen(state.version(), ~Eras.seen(state).era());
        return archive.hasEnded(ArchiveState.of(state).timeline())
                .thenCompose(ended -> ended
                        ? metadata.testify(new Testimony(NAME, foreign)).thenApply(included -> {
                            throw Failure.retryable("the cluster has been recovered");
                        })
                        : Done.now());
    }
}
