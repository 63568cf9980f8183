package dev.shardlog.host;

import dev.shardlog.host.Frames.Frame;
import dev.shardlog.host.Handshake.Challenge;
import dev.shardlog.host.Handshake.Response;
import dev.shardlog.host.Handshake.Welcome;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Principal.Right;
import dev.shardlog.runtime.Request;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An accepted connection. It serves requests, and reads no more of them while its answers are not being taken. */
final class Caller extends Connection {
    private static final Logger LOG = LoggerFactory.getLogger(Caller.class);
    private static final int CLIENT_FRAME_BYTES = 32 << 20;
    private static final int CLIENT_KEPT_BYTES = 64 << 10;

    /** What answers one type of request. */
    record Service<Q, R>(Class<Q> type, Network.Handler<Q, R> handler) {}

    /** Takes over a connection whose dialer has proved itself, and is waiting for its welcome. */
    interface SideLoop {
        void adopt(Channel channel, Challenge challenge, Response response, ConnectionLimit.Seat seat);
    }

    private enum Standing {
        STRANGER,
        CLIENT,
        NODE
    }

    private final EventLoop loop;
    private final Handshake handshake;
    private final ClientConnections clients;
    private @Nullable Principal client;
    private final Challenge challenge;
    private final BooleanSupplier authoritiesHold;
    private final Map<String, Service<?, ?>> services;
    private final Backlog.Share backlog;
    private final CompressionBudget budget;
    private final ConnectionLimit.Seat seat;
    private final @Nullable SideLoop side;
    private final Queue<Outgoing> unsent = new ArrayDeque<>();
    private Standing standing = Standing.STRANGER;
    private boolean far;
    private int level;

    Caller(
            Peer.Dialer network,
            Challenge challenge,
            ClientConnections clients,
            Map<String, Service<?, ?>> services,
            ConnectionLimit.Seat seat,
            @Nullable SideLoop side) {
        super(network.loop(), network.handshakeLimit());
        this.loop = network.loop();
        this.handshake = network.handshake();
        this.side = side;
        this.clients = clients;
        this.challenge = challenge;
        this.authoritiesHold = handshake.authoritiesHold();
        this.services = services;
        this.budget = network.budget();
        this.seat = seat;
        this.backlog = network.backlog().share(() -> close(Failure.unknown("its answers are not being read")));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        send(Frames.encode(Frames.HANDSHAKE, 0, challenge));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        seat.update(
                standing == Standing.STRANGER ? ConnectionLimit.Use.STRANGER : ConnectionLimit.Use.IDLE, inboxBytes());
    }

    @Override
    void received(Frame frame) {
        if (standing == Standing.STRANGER) {
            admit(frame.step(Response.class));
        } else if (frame.kind() != Frames.REQUEST) {
            throw Failure.invalid("a frame of kind " + frame.kind() + " in place of a request");
        } else {
            try {
                Service<?, ?> service = services.get(frame.name());
                if (service == null) {
                    throw Failure.retryable("the node does not serve " + frame.name() + " yet");
                }
                serve(service, frame);
            } catch (Failure refusal) {
                refuse(frame.call(), refusal);
            }
        }
    }

    @Override
    void closed(Failure why) {
        clients.left(this);
        if (standing != Standing.STRANGER && why.kind() == Failure.Kind.INVALID) {
            LOG.warn("closed the connection from {}, which sent {}", channel().remoteAddress(), why.getMessage());
        }
        pump();
    }

    @Override
    void writabilityChanged() {
        pump();
        channel().config().setAutoRead(channel().isWritable());
    }

    void admit(Response response) {
        far = handshake.zone().differsFrom(response.zone());
        try {
            level = handshake.levelWith(response.protocol(), response.levels());
            if (response.node() && Tls.isAnonymous(channel())) {
                throw new Failure(Failure.Kind.DENIED, "a node needs a certificate from the cluster's authority");
            }
            client = response.node() ? null : clients.admit(this, response.token());
            Welcome welcome = response.node()
                    ? handshake.admitNode(challenge, response, side != null)
                    : new Welcome(
                            new byte[0],
                            far && handshake.zone().letsClientsCompress() && clients.grantStream(this),
                            false);
            if (side != null && response.node() && response.forSideLoop()) {
                seat.leave();
                detach(() -> side.adopt(channel(), challenge, response, seat));
                return;
            }
            send(Frames.encode(Frames.HANDSHAKE, 0, welcome));
            if (welcome.compress()) {
                compressWithin(budget);
            }
        } catch (Failure denied) {
            send(Frames.failure(0, denied));
            throw denied;
        }
        standing = response.node() ? Standing.NODE : Standing.CLIENT;
        if (far) {
            countIn(handshake.zone());
        }
        if (response.node()) {
            seat.leave();
            trustWhile(() -> authoritiesHold.getAsBoolean() && handshake.isFromNode(challenge, response));
        } else {
            trust(CLIENT_FRAME_BYTES, CLIENT_KEPT_BYTES);
        }
    }

    private <Q, R> void serve(Service<Q, R> service, Frame frame) {
        if (standing != Standing.NODE && !Request.FromClient.class.isAssignableFrom(service.type())) {
            throw new Failure(Failure.Kind.DENIED, frame.name() + " needs the nodes' secret");
        }
        long call = frame.call();
        Class<Q> type = service.type();
        Object body = frame.body(type);
        Q request = type.cast(
                client != null && body instanceof Request.FromClient asked ? authorized(client, asked) : body);
        countIfQuery(type, Integer.BYTES + frame.length());
        loop.when(
                service.handler().answer(request, part -> reply(Frames.PART, call, part, type)),
                answer -> reply(Frames.ANSWER, call, shown(request, answer), type),
                failure -> refuse(call, failure));
    }

    @SuppressWarnings("unchecked") // A request names the type of its own answer.
    private <R> R shown(Object request, R answer) {
        return client != null && client.isLimited() && request instanceof Request.NamesIndexes<?> naming
                ? ((Request.NamesIndexes<R>) naming).shownTo(client, answer)
                : answer;
    }

    private Request.FromClient authorized(Principal client, Request.FromClient asked) {
        if (!client.may(Right.WRITE) && (asked.writes() || client.rights().equals(List.of(Right.METRICS)))) {
            throw new Failure(Failure.Kind.DENIED, client.lacks(Right.WRITE));
        }
        asked.refuseWhatOnlyNodesMay();
        asked.holders().forEach(holder -> clients.checkHolder(client, holder));
        if (!client.isLimited() || !asked.writesTo(index -> !client.mayUse(index))) {
            return asked;
        }
        Request.FromClient barred = asked.barred();
        if (barred == null) {
            throw new Failure(Failure.Kind.DENIED, client.limit());
        }
        return barred;
    }

    private void countIfQuery(Class<?> request, int bytes) {
        if (far && Request.ServesQuery.class.isAssignableFrom(request)) {
            handshake.zone().countQuery(bytes);
        }
    }

    private void reply(byte kind, long call, Object body, Class<?> request) {
        if (!channel().isActive()) {
            return;
        }
        // A client's answers are small, and a stream toward it would more than double what it may hold here.
        boolean compressible = standing == Standing.NODE && Request.CarriesLog.class.isAssignableFrom(request);
        try {
            ByteBuf frame = Frames.encode(kind, call, body, level);
            int bytes = frame.readableBytes();
            if (offer(frame, compressible)) {
                countIfQuery(request, bytes);
            } else {
                refuse(call, Failure.unknown("the answer was dropped, because earlier ones are not being read"));
            }
        } catch (Failure unfit) {
            // An answer that is too new for its caller comes after the request has taken effect.
            refuse(call, unfit.isTransient() ? Failure.unknown(unfit.getMessage()) : unfit);
        }
    }

    private void refuse(long call, Failure failure) {
        if (!offer(Frames.failure(call, failure), false)) {
            close(Failure.unknown("its answers are not being read"));
        }
    }

    private boolean offer(ByteBuf frame, boolean compressible) {
        if (!backlog.admit(frame.readableBytes())) {
            frame.release();
            return false;
        }
        unsent.add(new Outgoing(frame, compressible));
        pump();
        return true;
    }

    /** Hands frames to the socket while it takes them. A closed one takes all, and drops them. */
    private void pump() {
        while (!unsent.isEmpty() && (channel().isWritable() || !channel().isActive())) {
            Outgoing next = unsent.remove();
            int size = next.frame().readableBytes();
            if (size <= Backlog.SMALL_MESSAGE_BYTES) {
                backlog.remove(size);
                send(next);
            } else {
                // The socket's own buffer takes one frame of any size, so a large one counts until it has left.
                send(next, () -> backlog.remove(size));
            }
        }
    }
}
