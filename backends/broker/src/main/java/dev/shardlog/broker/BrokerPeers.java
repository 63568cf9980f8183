package dev.shardlog.broker;

import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reaches brokers by name, whichever run of them is alive. */
record BrokerPeers(Loop loop, Network network, Registry registry) {
    @Nullable
    Server find(String name) {
        for (Server server : registry.servers()) {
            if (server.name().equals(name)) {
                return server;
            }
        }
        return null;
    }

    boolean is(String name, Liveness liveness) {
        Server server = find(name);
        return server != null && server.liveness() == liveness;
    }

    <R> CompletableFuture<R> call(String name, Request<R> request, Duration timeout) {
        Server server = find(name);
        if (server != null && server.liveness() != Liveness.LOST) {
            return network.call(server.address(), request, timeout);
        }
        CompletableFuture<R> refused = new CompletableFuture<>();
        loop.execute(() -> refused.completeExceptionally(Failure.retryable(name + " is lost, or not known here yet")));
        return refused;
    }
}
