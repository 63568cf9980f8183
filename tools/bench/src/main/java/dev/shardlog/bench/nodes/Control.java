package dev.shardlog.bench.nodes;

import dev.shardlog.host.Credentials;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends requests to nodes with the nodes' secret, from any thread. */
public final class Control implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Control.class);

    private final EventLoop loop = new EventLoop("control", cause -> LOG.error("the control loop has stopped", cause));
    private final Network network;

    Control(Credentials credentials) {
        network = new SocketNetwork(loop, credentials);
    }

    public <R> CompletableFuture<R> ask(Address node, Request<R> request, Duration timeout) {
        return Done.now().thenComposeAsync(onLoop -> network.call(node, request, timeout), loop);
    }

    @Override
    public void close() {
        loop.close();
    }
}
