package dev.shardlog.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.RestartNotice;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Looks up how far the archive has come, for reads without the metadata. Those who ask at about the same time share one look. */
final class ArchiveEnd {
    private static final Duration GAP = Duration.ofMillis(50);
    private static final int MOST_LOOKS = 8;

    private final Loop loop;
    private final Metadata metadata;
    private final Archive archive;
    private final Trigger look;
    private @Nullable CompletableFuture<Long> next;
    private int looking;
    private Archive.@Nullable Built built;
    private boolean building;

    ArchiveEnd(Loop loop, Metadata metadata, Archive archive) {
        this.loop = loop;
        this.metadata = metadata;
        this.archive = archive;
        this.look = new Trigger(loop, GAP, this::startLook);
    }

    /** A version after which no {@link RestartNotice} was archived before this call. */
    CompletableFuture<Long> find() {
        if (next == null) {
            next = new CompletableFuture<>();
        }
        look.request();
        return next;
    }

    private void startLook() {
        CompletableFuture<Long> result = requireNonNull(next);
        next = null;
        ClusterState state = metadata.state();
        if (looking == MOST_LOOKS || !state.isCreated()) {
            result.completeExceptionally(Failure.retryable("the archive cannot be read now"));
            return;
        }
        looking++;
        ArchiveState known = ArchiveState.of(state);
        // This node's state has all that the earlier objects have.
        long first = known.claim().number() + (known.claim().unfinished() == 0 ? 1 : 0);
        loop.when(
                archive.last(known.timeline(), first)
                        .thenCompose(last ->
                                last.isEmpty() ? completedFuture(state) : stateWith(known.timeline(), last.get()))
                        .whenComplete((latest, error) -> looking--),
                latest -> result.complete(RestartNotice.latest(latest)),
                result::completeExceptionally);
    }

    /** A state that has all that an object has. A node that is cut off from the metadata builds it from the archive. */
    private CompletableFuture<ClusterState> stateWith(int timeline, ArchiveObject last) {
        if (last.seen().version() <= metadata.state().version()) {
            built = null;
            return completedFuture(metadata.state());
        }
        if (built != null && built.number() >= last.number()) {
            return completedFuture(built.state());
        }
        if (building) {
            throw Failure.retryable("the archive is being read");
        }
        building = true;
        return archive.buildUpTo(timeline, last, built)
                .whenComplete((read, error) -> building = false)
                .thenApply(read -> {
                    built = read;
                    return read.state();
                });
    }
}
