package dev.shardlog.cluster.client;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ServingNodes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Confirms a state for reads: by the metadata's leader, or by all {@link ServingNodes} while that one is silent. */
final class ConfirmedReads {
    private static final Duration RECENT = Duration.ofSeconds(1);

    private final Loop loop;
    private final StateCopy copy;
    private final PeerVersions peers;

    private boolean leaderIsSilent;
    private String refusal = "";
    private boolean hasConfirmed;
    private long confirmedNs;

    ConfirmedReads(Loop loop, StateCopy copy, PeerVersions peers) {
        this.loop = loop;
        this.copy = copy;
        this.peers = peers;
    }

    /** @param synced a read from the leader that has just begun. The peers are asked until it ends */
    CompletableFuture<ClusterState> race(CompletableFuture<ClusterState> synced) {
        CompletableFuture<ClusterState> result = new CompletableFuture<>();
        long startNs = loop.nowNs();
        Duration pause = loop.timings().metadataHedge();
        Loop.Timer askPeers = !ServingNodes.standIn(copy.state())
                ? () -> {}
                : loop.schedule(
                        leaderIsSilent ? Duration.ZERO : pause.multipliedBy(2),
                        () -> loop.when(
                                loop.retry(pause, () -> !result.isDone(), this::askPeers),
                                state -> {
                                    leaderIsSilent |= !result.isDone();
                                    complete(result, state, startNs);
                                },
                                failure -> {}));
        loop.when(
                synced,
                state -> {
                    askPeers.cancel();
                    leaderIsSilent = false;
                    refusal = "";
                    complete(result, state, startNs);
                },
                failure -> result.completeExceptionally(
                        refusal.isEmpty()
                                ? failure
                                : new Failure(failure.kind(), failure.getMessage() + "; and " + refusal)));
        return result;
    }

    private CompletableFuture<ClusterState> askPeers() {
        return peers.newest()
                .whenComplete((state, error) ->
                        refusal = error == null ? "" : Failure.of(error).getMessage());
    }

    /** Lets an idle gateway know, when an outage begins, that its state is recent. */
    void keepRecent(Supplier<CompletableFuture<ClusterState>> confirm) {
        loop.every(RECENT, () -> {
            if (ageMillis() >= RECENT.toMillis() / 2 && ServingNodes.standIn(copy.state())) {
                loop.detach(confirm.get());
            }
        });
    }

    long ageMillis() {
        return hasConfirmed ? Math.ceilDiv(loop.nowNs() - confirmedNs, 1_000_000) : Long.MAX_VALUE;
    }

    private void complete(CompletableFuture<ClusterState> result, ClusterState state, long startNs) {
        if (!hasConfirmed || startNs - confirmedNs > 0) {
            confirmedNs = startNs;
            hasConfirmed = true;
        }
        result.complete(state);
    }
}
