package dev.shardlog.host;

import dev.shardlog.host.Frames.Frame;
import dev.shardlog.host.Handshake.Challenge;
import dev.shardlog.host.Handshake.Response;
import dev.shardlog.host.Handshake.Welcome;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.GrowingTimeout;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import dev.shardlog.runtime.Worker;
import io.netty.buffer.ByteBuf;
import java.lang.reflect.Type;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls to one address. They leave in order, over one connection that is dialled when a call needs it. A request
 * stays here until the socket has room, so one that times out first is never sent.
 */
final class Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
    private static final int MAX_CALLS = 100_000;
    private static final int MOST_PATIENCE = 8;
    private static final long FIRST_REDIAL_NS = Duration.ofMillis(10).toNanos();
    private static final long LAST_REDIAL_NS = Duration.ofMillis(100).toNanos();

    /** Calls share one timer, which looks at them no more often than this. */
    private static final long SWEEP_GAP_NS = Duration.ofMillis(5).toNanos();

    /** What all of one network's peers use. */
    record Dialer(
            EventLoop loop,
            Tls tls,
            Handshake handshake,
            Duration handshakeLimit,
            boolean asNode,
            Worker resolver,
            Backlog backlog,
            CompressionBudget budget) {}

    private record Call<R>(Type answerType, long deadlineNs, Consumer<R> earlyParts, CompletableFuture<R> result) {}

    private final Dialer dialer;
    private final EventLoop loop;
    private final Address address;
    private final boolean forSideLoop;
    private final Backlog.Share backlog;
    private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
    private final Map<Long, Connection.Outgoing> unsent = new LinkedHashMap<>();

    /** The requests that were encoded before the handshake told their level. */
    private final Map<Long, Request<?>> early = new LinkedHashMap<>();

    /** A listener that is short of CPU takes its callers in order. One that gives up and dials again only loses its place. */
    private final GrowingTimeout handshakes;

    private long lastCall;

    private @Nullable Line line;
    private long redialGapNs = FIRST_REDIAL_NS;
    private long redialAtNs;
    private boolean warned;
    private boolean hasSideLoop;

    private Loop.@Nullable Timer sweep;
    private long sweepAtNs;

    Peer(Dialer dialer, Address address, boolean forSideLoop) {
        this.forSideLoop = forSideLoop;
        this.dialer = dialer;
        this.loop = dialer.loop();
        this.address = address;
        this.backlog = dialer.backlog().share();
        this.redialAtNs = loop.nowNs();
        this.handshakes = new GrowingTimeout(
                loop, dialer.handshakeLimit(), dialer.handshakeLimit().multipliedBy(MOST_PATIENCE));
    }

    /** As of the last handshake. */
    boolean hasSideLoop() {
        return hasSideLoop;
    }

    /** Throws a {@link Failure} if the request is refused before it is queued. */
    <R> void call(Request<R> request, Duration timeout, Consumer<R> earlyParts, CompletableFuture<R> result) {
        long id = ++lastCall;
        if (calls.size() >= MAX_CALLS) {
            throw overloaded();
        }
        if (line != null && line.welcomed) {
            queue(id, request, line.level);
        } else {
            queue(id, request, dialer.handshake().highestLevel());
            early.put(id, request);
        }
        long deadlineNs = loop.nowNs() + timeout.toNanos();
        calls.put(id, new Call<>(Wire.answerType(request.getClass()), deadlineNs, earlyParts, result));
        sweepBy(deadlineNs);
        if (line == null) {
            loop.detach(handshakes.call(this::open));
        } else {
            line.pump();
        }
    }

    /** Ends with the handshake. */
    private CompletableFuture<Done> open(Duration handshakeLimit) {
        Line opening = new Line(handshakeLimit);
        line = opening;
        loop.schedule(Duration.ofNanos(Math.max(0, redialAtNs - loop.nowNs())), opening::dial);
        return opening.opened;
    }

    private void queue(long id, Request<?> request, int level) {
        ByteBuf frame = Frames.encode(Frames.REQUEST, id, request, level);
        if (!backlog.admit(frame.readableBytes())) {
            frame.release();
            throw overloaded();
        }
        unsent.put(id, new Connection.Outgoing(frame, request instanceof Request.CarriesLog));
    }

    private void unqueue(long id) {
        Connection.Outgoing waiting = unsent.remove(id);
        if (waiting != null) {
            backlog.remove(waiting.frame().readableBytes());
            waiting.frame().release();
        }
    }

    private Failure overloaded() {
        return new Failure(Failure.Kind.OVERLOADED, "too much is queued for " + address);
    }

    /** Encodes the waiting requests again, in their order, if the peer turns out to be of the previous release. */
    private void requeueAt(int level) {
        if (level < dialer.handshake().highestLevel()) {
            early.forEach((id, request) -> {
                unqueue(id);
                try {
                    queue(id, request, level);
                } catch (Failure refusal) {
                    loop.execute(() -> fail(List.of(id), refusal));
                }
            });
        }
        early.clear();
    }

    private void sweepBy(long deadlineNs) {
        if (sweep != null) {
            if (sweepAtNs - deadlineNs <= SWEEP_GAP_NS) {
                return;
            }
            sweep.cancel();
        }
        sweepAtNs = deadlineNs;
        sweep = loop.schedule(Duration.ofNanos(Math.max(SWEEP_GAP_NS, deadlineNs - loop.nowNs())), this::expire);
    }

    private void expire() {
        sweep = null;
        long nowNs = loop.nowNs();
        List<Long> late = new ArrayList<>();
        calls.forEach((id, call) -> {
            if (call.deadlineNs() - nowNs <= 0) {
                late.add(id);
            } else {
                sweepBy(call.deadlineNs());
            }
        });
        if (!late.isEmpty()) {
            fail(late, Failure.unknown(address + " did not answer in time"));
        }
    }

    private void fail(List<Long> ids, Failure failure) {
        for (Long id : ids) {
            unqueue(id);
            early.remove(id);
            Call<?> call = calls.remove(id);
            if (call != null) {
                call.result().completeExceptionally(failure);
            }
        }
    }

    @SuppressWarnings("unchecked") // The frame is decoded as the call's own type of answer.
    private <R> void deliver(Call<R> call, Frame frame) {
        switch (frame.kind()) {
            case Frames.PART -> {
                R part = (R) frame.body(call.answerType());
                loop.guard(() -> call.earlyParts().accept(part));
            }
            case Frames.ANSWER -> {
                R answer = (R) frame.body(call.answerType());
                calls.remove(frame.call());
                call.result().complete(answer);
            }
            case Frames.FAILURE -> fail(List.of(frame.call()), frame.failure());
            default -> throw Failure.invalid("a frame of kind " + frame.kind() + " in place of an answer");
        }
    }

    /** One attempt at a connection, and then its life. */
    private final class Line extends Connection {
        private @Nullable Challenge challenge;
        private @Nullable Response response;
        private final BooleanSupplier authoritiesHold = dialer.handshake().authoritiesHold();
        private final CompletableFuture<Done> opened = new CompletableFuture<>();
        private boolean welcomed;
        private int level;

        Line(Duration handshakeLimit) {
            super(loop, handshakeLimit);
        }

        void dial() {
            loop.when(dialer.resolver().run(this::resolve), this::connect, this::close);
        }

        private InetSocketAddress resolve() {
            InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
            if (resolved.isUnresolved()) {
                throw Failure.unknown("no such host");
            }
            return resolved;
        }

        @SuppressWarnings("FutureReturnValueIgnored") // The listener handles the outcome.
        private void connect(InetSocketAddress resolved) {
            Sockets.connect(
                            loop,
                            resolved,
                            loop.timings().dial(),
                            () -> dialer.tls().dialUntimed(address),
                            this)
                    .addListener(attempt -> {
                        if (!attempt.isSuccess()) {
                            close(Failure.unknown(Sockets.describe(attempt.cause())));
                        }
                    });
        }

        void pump() {
            Iterator<Outgoing> frames = unsent.values().iterator();
            while (welcomed && frames.hasNext() && channel().isWritable()) {
                Outgoing next = frames.next();
                frames.remove();
                backlog.remove(next.frame().readableBytes());
                send(next);
            }
        }

        @Override
        void received(Frame frame) {
            if (welcomed) {
                Call<?> call = calls.get(frame.call());
                if (call != null) {
                    deliver(call, frame);
                }
            } else if (challenge == null || response == null) {
                challenge = frame.step(Challenge.class);
                response = dialer.handshake().respond(challenge, forSideLoop);
                send(Frames.encode(Frames.HANDSHAKE, 0, response));
            } else {
                Welcome welcome = frame.step(Welcome.class);
                dialer.handshake().verify(challenge, response, welcome);
                if (welcome.compress()) {
                    compressWithin(dialer.budget());
                }
                Challenge asked = challenge;
                Response given = response;
                trustWhile(() -> !given.node()
                        || (authoritiesHold.getAsBoolean() && dialer.handshake().isFromNode(asked, given, welcome)));
                level = dialer.handshake().levelWith(asked.protocol(), asked.levels());
                requeueAt(level);
                hasSideLoop = welcome.hasSideLoop();
                welcomed = true;
                opened.complete(Done.DONE);
                warned = false;
                redialGapNs = FIRST_REDIAL_NS;
                pump();
            }
        }

        @Override
        void writabilityChanged() {
            pump();
        }

        @Override
        void closed(Failure why) {
            line = null;
            opened.completeExceptionally(why);
            redialAtNs = loop.nowNs() + redialGapNs;
            redialGapNs = Math.min(2 * redialGapNs, LAST_REDIAL_NS);
            if (!why.isTransient() && dialer.asNode() && !warned) {
                warned = true;
                LOG.warn("cannot talk to {}: {}", address, why.getMessage());
            }
            // A client's wrong token is final. A stranger at a peer's address, or a certificate that has ended, comes
            // to light before the challenge, and is one more way for that peer to be down.
            boolean denied = why.kind() == Failure.Kind.DENIED && !dialer.asNode() && challenge != null;
            fail(
                    List.copyOf(calls.keySet()),
                    new Failure(denied ? why.kind() : Failure.Kind.UNKNOWN, address + ": " + why.getMessage()));
        }
    }
}
