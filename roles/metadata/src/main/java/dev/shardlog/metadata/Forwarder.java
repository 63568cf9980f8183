package dev.shardlog.metadata;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Passes requests from a follower on to its leader, for nodes that cannot reach that one or do not know it yet. None can go
 * round in a circle: a member that is taken for the leader, and knows another, knows it from a later term.
 */
@SuppressWarnings("UndefinedEquals") // Futures are kept by identity.
final class Forwarder {
    private final Loop loop;
    private final Network network;
    private final Set<CompletableFuture<?>> underWay = new LinkedHashSet<>();

    Forwarder(Loop loop, Network network) {
        this.loop = loop;
        this.network = network;
    }

    <R> CompletableFuture<R> forward(Address leader, Request<R> request) {
        CompletableFuture<R> result = new CompletableFuture<>();
        underWay.add(result);
        loop.when(
                network.call(leader, request, loop.timings().metadataCall())
                        .whenComplete((answer, error) -> underWay.remove(result)),
                result::complete,
                result::completeExceptionally);
        return result;
    }

    /** Tells the callers at once, so that they ask again instead of waiting for a leader that is gone. */
    void leaderChanged() {
        List<CompletableFuture<?>> abandoned = List.copyOf(underWay);
        underWay.clear();
        abandoned.forEach(result -> result.completeExceptionally(Failure.unknown("the leader changed meanwhile")));
    }
}
