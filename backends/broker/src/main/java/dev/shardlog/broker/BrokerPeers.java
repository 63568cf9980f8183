package dev.shardlog.broker;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reaches brokers by name, whichever run of them is alive. */
final class BrokerPeers {
    private final Loop loop;
    private final Network network;
    private final Registry registry;
    private final CopyReader copies;

    BrokerPeers(Loop loop, Network network, Registry registry) {
        this(loop, network, registry, "");
    }

    BrokerPeers(Loop loop, Network network, Registry registry, String readZone) {
        this.loop = loop;
        this.network = network;
        this.registry = registry;
        this.copies = new CopyReader(this, readZone);
    }

    Loop loop() {
        return loop;
    }

    Registry registry() {
        return registry;
    }

    CompletableFuture<List<Block>> read(List<Holder> holders, ReadBlocks request) {
        return copies.read(holders, request);
    }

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

    /** The holders that are neither lost nor leaving. */
    List<Holder> staying(List<Holder> holders) {
        return holders.stream().filter(holder -> !isRetiring(holder.name())).toList();
    }

    private boolean isRetiring(String name) {
        Server server = find(name);
        return server != null && server.isRetiring();
    }

    boolean hasRetiring(Placement placement) {
        return staying(placement.holders()).size() < placement.holders().size();
    }

    /** Asks what a broker holds of a segment that has ended. An open one would be sealed. */
    CompletableFuture<SealSegment.Holding> holding(String name, SegmentId ended) {
        return call(name, new SealSegment(name, ended), loop.timings().brokerCall());
    }

    <R> CompletableFuture<R> call(String name, Request<R> request, Duration timeout) {
        return call(name, request, timeout, part -> {});
    }

    <R> CompletableFuture<R> call(String name, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
        Server server = find(name);
        if (server != null && server.liveness() != Liveness.LOST) {
            return network.call(server.address(), request, timeout, earlyParts);
        }
        CompletableFuture<R> refused = new CompletableFuture<>();
        loop.execute(() -> refused.completeExceptionally(Failure.retryable(name + " is lost, or not known here yet")));
        return refused;
    }
}
