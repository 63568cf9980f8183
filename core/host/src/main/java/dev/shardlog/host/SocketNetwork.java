package dev.shardlog.host;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Invariants;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A real {@link Network} over TCP. Calls are made on the loop; handlers may be set from any thread. Its sockets close
 * with the loop.
 */
public final class SocketNetwork implements Network {
    private static final double PART_OF_FILES = 0.125;
    private static final Duration HANDSHAKE_LIMIT = Duration.ofSeconds(10);

    private final EventLoop loop;
    private final Peer.Dialer dialer;
    private final ClientConnections clients;
    private final Map<Address, Peer> peers = new HashMap<>();
    private final Map<Address, Peer> sidePeers = new HashMap<>();
    private final Map<String, Caller.Service<?, ?>> services = new ConcurrentHashMap<>();
    private volatile Caller.@Nullable SideLoop side;

    /** Until {@link #listen} it only makes calls. */
    public SocketNetwork(EventLoop loop, Credentials credentials) {
        this(loop, credentials, Levels.OWN);
    }

    SocketNetwork(EventLoop loop, Credentials credentials, Levels levels) {
        this(loop, credentials, levels, HANDSHAKE_LIMIT);
    }

    /** @param handshakeLimit how long a listener waits for a handshake to end, and a caller at first */
    SocketNetwork(EventLoop loop, Credentials credentials, Levels levels, Duration handshakeLimit) {
        this.loop = loop;
        this.clients = new ClientConnections(credentials::identify);
        this.dialer = new Peer.Dialer(
                loop,
                credentials.tls(),
                new Handshake(credentials, levels),
                handshakeLimit,
                credentials.isNode(),
                loop.worker("resolver"),
                new Backlog(HeapPlan.OF_THIS_PROCESS.backlogBytes()),
                new CompressionBudget(credentials.zone(), loop::nowNs));
    }

    /**
     * Starts to accept connections, and returns the address that is bound; port 0 takes any free one. It blocks, so
     * it is not for the loop's thread. Throws a {@link Failure} that names the port if that is taken.
     */
    public Address listen(Address address) {
        return listen(address, ConnectionLimit.within(loop, PART_OF_FILES));
    }

    Address listen(Address address, ConnectionLimit seats) {
        Invariants.require(dialer.asNode(), "only nodes listen");
        int port = Sockets.port(Sockets.listen(
                loop,
                address,
                true,
                dialer.tls()::acceptBinary,
                channel -> List.of(new Caller(
                        dialer, dialer.handshake().challenge(), clients, services, seats.take(channel), side))));
        return new Address(address.host(), port);
    }

    /** Counts what waits to be sent in this pool, and keeps less of it while that is full. Call it once, on the loop. */
    public void countIn(HeapPool pool) {
        dialer.backlog().countIn(pool);
    }

    /**
     * Judges clients by these tokens from now on, in place of the cluster's token alone, and ends each connection whose
     * token they do not know. Call it on the loop, and again whenever they may have changed.
     */
    public void admitOnly(Tokens tokens) {
        clients.judgeBy(tokens);
    }

    @Override
    public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
        Invariants.require(loop.netty().inEventLoop(), "calls are made on the loop");
        CompletableFuture<R> result = new CompletableFuture<>();
        try {
            peerFor(to, request).call(request, timeout, earlyParts, result);
        } catch (Failure refusal) {
            loop.execute(() -> result.completeExceptionally(refusal));
        }
        return result;
    }

    private Peer peerFor(Address to, Request<?> request) {
        Peer usual = peers.computeIfAbsent(to, address -> new Peer(dialer, address, false));
        return request instanceof Request.ForSideLoop && usual.hasSideLoop()
                ? sidePeers.computeIfAbsent(to, address -> new Peer(dialer, address, true))
                : usual;
    }

    /**
     * Shares this network's port with that of another loop, which gets the connections for {@link Request.ForSideLoop}. Call it before
     * {@link #listen}.
     *
     * @return the network for that loop. What it serves is also passed on from the connections that stay here
     */
    public Network withSideLoop(SocketNetwork other) {
        side = other::adopt;
        return new SideNetwork(this, loop, other, other.loop);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The listener handles the outcome.
    private void adopt(
            Channel channel, Handshake.Challenge challenge, Handshake.Response response, ConnectionLimit.Seat seat) {
        loop.netty().register(channel).addListener(registered -> {
            if (registered.isSuccess()) {
                loop.guard(() -> {
                    Caller caller = new Caller(dialer, challenge, clients, services, seat, null);
                    channel.pipeline().addLast(caller);
                    try {
                        caller.admit(response);
                    } catch (Failure denied) {
                        caller.close(denied);
                    }
                });
            }
        });
    }

    @Override
    public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
        Wire.prepare(type);
        services.put(Wire.nameOf(type), new Caller.Service<>(type, handler));
    }
}
