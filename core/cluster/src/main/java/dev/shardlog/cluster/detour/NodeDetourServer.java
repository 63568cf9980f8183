package dev.shardlog.cluster.detour;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.detour.DetourMessages.Forward;
import dev.shardlog.cluster.detour.DetourMessages.Ping;
import dev.shardlog.cluster.detour.DetourMessages.Wrapped;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Forwards other nodes' {@linkplain NodeDetours detours}, and lets what is served through it be asked by a detour too.
 * The network bounds what is queued for the next node. A process has at most one, on its main loop.
 */
public final class NodeDetourServer implements Network {
    private final Network network;
    private final Metadata metadata;
    private final Map<String, Handler<Wrapped, byte[]>> handlers = new HashMap<>();

    private NodeDetourServer(Network network, Metadata metadata) {
        this.network = network;
        this.metadata = metadata;
    }

    public static Network on(Network network, Metadata metadata) {
        NodeDetourServer server = new NodeDetourServer(network, metadata);
        server.serve(Ping.class, ping -> completedFuture(Done.DONE));
        network.serveInParts(Forward.class, server::forward);
        network.serveInParts(Wrapped.class, server::unwrap);
        return server;
    }

    @Override
    public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
        return network.call(to, request, timeout, earlyParts);
    }

    @Override
    public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
        network.serveInParts(type, handler);
        handlers.put(
                Wire.nameOf(type),
                (wrapped, earlyParts) -> handler.answer(
                                Wire.decode(wrapped.request(), type), part -> earlyParts.accept(encode(part, wrapped)))
                        .thenApply(answer -> encode(answer, wrapped)));
    }

    /** An answer that is too new for its caller comes after the request has taken effect. */
    private static byte[] encode(Object answer, Wrapped asked) {
        try {
            return Wire.encode(answer, asked.level());
        } catch (Failure tooNew) {
            throw Failure.unknown(tooNew.getMessage());
        }
    }

    private CompletableFuture<byte[]> forward(Forward forward, Consumer<byte[]> earlyParts) {
        if (metadata.state().members().values().stream()
                .noneMatch(member -> member.address().equals(forward.to()))) {
            throw Failure.retryable("no node has the address " + forward.to());
        }
        return network.call(forward.to(), forward.wrapped(), Duration.ofMillis(forward.timeoutMillis()), earlyParts);
    }

    private CompletableFuture<byte[]> unwrap(Wrapped wrapped, Consumer<byte[]> earlyParts) {
        Handler<Wrapped, byte[]> handler = handlers.get(wrapped.name());
        if (handler == null) {
            throw Failure.retryable("the node does not serve " + wrapped.name() + " by a detour");
        }
        return handler.answer(wrapped, earlyParts);
    }
}
