package dev.shardlog.host;

import dev.shardlog.host.HttpServer.Call;
import dev.shardlog.host.HttpServer.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection of an {@link HttpServer}. The rest of a refused request is read and dropped, since many clients send
 * all of it before they look for an answer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle every outcome.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final byte[] EMPTY = {};
    private static final String FULL = "the node holds too many requests; send it again later";
    private static final String CROWDED =
            "requests in progress hold three quarters of the node's room for connections; send it again later";

    /** An answer of this size is always sent, so health and acknowledgements never wait for room. */
    private static final int SMALL_ANSWER_BYTES = 64 << 10;

    /** How long a client may take to send a body or read an answer before others may have its room. */
    private static final Duration GRACE = Duration.ofSeconds(2);

    /** The same for the answer to a change, which a client that has not given up by then must not lose. */
    private static final Duration CHANGE_GRACE = Duration.ofSeconds(30);

    private enum State {
        READING,
        HANDLING,
        REPLYING,
        CLOSED
    }

    private final EventLoop loop;
    private final HttpServer.Limits limits;
    private final HttpMemory requests;
    private final HttpMemory reads;
    private final Refusals refusals;
    private final ConnectionLimit.Seat seat;
    private final RequestDecoder decoder;
    private final HttpServer.Handler handler;
    private final BooleanSupplier keepsAlive;
    private final long number = ThreadLocalRandom.current().nextLong();

    /** What was decoded behind the request being answered. The socket is not read while there is any. */
    private final Queue<HttpObject> waiting = new ArrayDeque<>();

    private long waitingBytes;

    /** What the present request's head takes, and then its answer if that is small. */
    private long exchangeBytes;

    private boolean passedScreen;
    private State state = State.READING;
    private boolean draining;
    private boolean inputEnded;
    private HttpMemory.Share share;
    private HttpServer.Silence silence;

    /** The request whose body is wanted. */
    private @Nullable HttpRequest head;

    private byte[] body = EMPTY;
    private int bodyLength;

    HttpConnection(
            EventLoop loop,
            HttpServer.Limits limits,
            HttpMemory requests,
            HttpMemory reads,
            Refusals refusals,
            ConnectionLimit.Seat seat,
            RequestDecoder decoder,
            HttpServer.Handler handler,
            BooleanSupplier keepsAlive) {
        this.keepsAlive = keepsAlive;
        this.loop = loop;
        this.limits = limits;
        this.requests = requests;
        this.reads = reads;
        this.refusals = refusals;
        this.seat = seat;
        this.decoder = decoder;
        this.share = requests.hold(0);
        this.handler = handler;
        this.silence = new HttpServer.Silence(loop.nowNs(), handler.mark(), true);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // Some clients close their half after the request, and still wait for its answer.
        context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        waiting.add((HttpObject) message);
        waitingBytes += RequestDecoder.bytesOf((HttpObject) message);
        drain(context.channel());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        updateSeat();
    }

    boolean isIdle() {
        return state == State.CLOSED || (state == State.READING && head == null);
    }

    /** A body that waits is a slice of what was read, and keeps all of that. */
    private void updateSeat() {
        seat.update(
                !passedScreen
                        ? ConnectionLimit.Use.STRANGER
                        : state == State.HANDLING ? ConnectionLimit.Use.BUSY : ConnectionLimit.Use.IDLE,
                decoder.heldBytes() + exchangeBytes + (waiting.isEmpty() ? 0 : waitingBytes + Sockets.READ_BYTES));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle) {
            // Netty heeds the progress of an unfinished write only after its first event.
            if (state != State.HANDLING && !(state == State.REPLYING && idle.isFirst())) {
                context.close();
            }
        } else if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            drain(context.channel());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (state != State.HANDLING) {
            share.release();
        }
        state = State.CLOSED;
        drain(context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (error instanceof Error) {
            loop.fail(error);
        } else if (!(error instanceof IOException) && !Tls.isRefusal(error)) {
            LOG.error("an HTTP connection failed", error);
        }
        context.close();
    }

    private void drain(Channel channel) {
        if (draining) {
            return;
        }
        draining = true;
        try {
            while (!waiting.isEmpty() && (state == State.READING || state == State.CLOSED)) {
                HttpObject message = waiting.remove();
                waitingBytes -= RequestDecoder.bytesOf(message);
                try {
                    if (state == State.READING && channel.isActive()) {
                        take(channel, message);
                    }
                } finally {
                    ReferenceCountUtil.release(message);
                }
            }
        } finally {
            draining = false;
        }
        if (!inputEnded) {
            channel.config().setAutoRead(waiting.isEmpty());
        } else if (state == State.READING) {
            channel.close();
        }
    }

    private void take(Channel channel, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            String reason = Sockets.describe(message.decoderResult().cause());
            send(channel, response(handler.refusal(400, "malformed HTTP: " + reason), true), false);
        } else if (message instanceof HttpRequest request) {
            begin(channel, request);
        } else if (message instanceof HttpContent content && head != null) {
            gather(channel, head, content);
        }
    }

    private void begin(Channel channel, HttpRequest request) {
        Reply refusal = handler.screen(request);
        if (refusal == null) {
            passedScreen = true;
            refusal = refusalFor(request, HttpUtil.getContentLength(request, 0L));
        }
        boolean expectsContinue = HttpUtil.is100ContinueExpected(request);
        if (refusal != null) {
            // Told no, such a client may or may not send its body, so the stream cannot be trusted further.
            reply(channel, request, refusal, !expectsContinue);
            return;
        }
        head = request;
        exchangeBytes = RequestDecoder.bytesOf(request);
        if (expectsContinue) {
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void gather(Channel channel, HttpRequest request, HttpContent content) {
        ByteBuf bytes = content.content();
        int length = bodyLength + bytes.readableBytes();
        if (length > body.length) {
            share.release();
            Reply refusal = refusalFor(request, length);
            if (refusal != null) {
                reply(channel, request, refusal, true);
                return;
            }
            long expected = HttpUtil.getContentLength(request, (long) limitFor(request, length));
            body = Arrays.copyOf(body, (int) Math.max(length, Math.min(expected, 4L * length)));
            share = requests.hold(body.length)
                    .awaitingClient(GRACE, () -> reply(channel, request, handler.refusal(429, FULL), true));
        }
        bytes.readBytes(body, bodyLength, bytes.readableBytes());
        bodyLength = length;
        if (content instanceof LastHttpContent) {
            handle(channel, request, length == body.length ? body : Arrays.copyOf(body, length));
        }
    }

    private int limitFor(HttpRequest request, long bodyBytes) {
        return bodyBytes <= limits.bodyBytes()
                ? limits.bodyBytes()
                : handler.largestBody(request.uri(), limits.bodyBytes());
    }

    private @Nullable Reply refusalFor(HttpRequest request, long bodyBytes) {
        int limit = limitFor(request, bodyBytes);
        if (bodyBytes > limit) {
            return handler.refusal(413, "the request's body is larger than " + limit + " bytes");
        }
        return requests.makeRoom(bodyBytes) ? null : handler.refusal(429, FULL);
    }

    private void handle(Channel channel, HttpRequest request, byte[] whole) {
        state = State.HANDLING;
        share.release();
        share = requests.hold(whole.length);
        Call call = new Call(
                request.method().name(),
                request.uri(),
                request.headers(),
                whole,
                () -> inputEnded || !channel.isActive(),
                number,
                silence);
        if (seat.isCrowded() && handler.mayWaitLong(call)) {
            answer(channel, request, handler.refusal(429, CROWDED));
            return;
        }
        updateSeat();
        CompletableFuture.completedFuture(call)
                .thenCompose(handler::answer)
                .whenCompleteAsync(
                        (reply, error) -> loop.guard(() -> {
                            if (error != null) {
                                LOG.error("{} {} failed", call.method(), call.uri(), error);
                            }
                            Reply answer = error == null ? reply : handler.refusal(500, "see the node's log");
                            answer(channel, request, holdAnswer(channel, call, answer));
                        }),
                        loop);
    }

    /** A refusal that waits for its turn holds nothing, and does not count as a request in progress. */
    private void answer(Channel channel, HttpRequest request, Reply reply) {
        if (reply.status() != 429 || reply.body().length > SMALL_ANSWER_BYTES) {
            reply(channel, request, reply, true);
            return;
        }
        share.release();
        body = EMPTY;
        state = State.REPLYING;
        exchangeBytes += reply.body().length;
        updateSeat();
        refusals.add(() -> reply(channel, request, reply, true));
    }

    /** Returns what to send: the answer, or a refusal if it is that of a read and there is no room for it. */
    private Reply holdAnswer(Channel channel, Call call, Reply answer) {
        share.release();
        int bytes = answer.body().length;
        if (bytes <= SMALL_ANSWER_BYTES) {
            return answer;
        }
        if (!handler.onlyReads(call)) {
            share = requests.hold(bytes).awaitingClient(CHANGE_GRACE, channel::close);
        } else if (reads.makeRoom(bytes)) {
            share = reads.hold(bytes).awaitingClient(GRACE, channel::close);
        } else {
            return handler.refusal(429, "the node holds too many unsent answers; send it again later");
        }
        return answer;
    }

    private void reply(Channel channel, HttpRequest request, Reply reply, boolean reusable) {
        FullHttpResponse response = response(reply, !request.method().equals(HttpMethod.HEAD));
        send(channel, response, reusable && keepsAlive.getAsBoolean() && HttpUtil.isKeepAlive(request));
    }

    private void send(Channel channel, FullHttpResponse response, boolean keepAlive) {
        head = null;
        body = EMPTY;
        bodyLength = 0;
        state = State.REPLYING;
        silence = new HttpServer.Silence(loop.nowNs(), handler.mark(), false);
        exchangeBytes = Math.min(response.content().readableBytes(), SMALL_ANSWER_BYTES);
        response.headers().set(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close");
        channel.writeAndFlush(response).addListener(sent -> {
            share.release();
            exchangeBytes = 0;
            if (sent.isSuccess() && keepAlive) {
                state = State.READING;
            } else {
                state = State.CLOSED;
                channel.close();
            }
            drain(channel);
            updateSeat();
        });
        updateSeat();
    }

    private static FullHttpResponse response(Reply reply, boolean withBody) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(reply.status()),
                Unpooled.wrappedBuffer(withBody ? reply.body() : EMPTY));
        response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, reply.body().length);
        reply.headers().forEach(response.headers()::set);
        return response;
    }
}
