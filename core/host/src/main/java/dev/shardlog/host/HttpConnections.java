package dev.shardlog.host;

import static java.util.Objects.requireNonNull;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Worker;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 client: a pool of connections, each with one request at a time. Any thread may call. */
@SuppressWarnings({"UndefinedEquals", "FutureReturnValueIgnored"}) // Futures go by identity, and listeners never throw.
public final class HttpConnections implements AutoCloseable {
    /** Well below what nodes and common load balancers allow, so that a request seldom meets their close. */
    private static final int IDLE_SECONDS = 30;

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    /** @param target the path and the query, escaped */
    public record Request(HttpMethod method, String target, Map<String, String> headers, byte[] body) {
        public Request(String method, String target, Map<String, String> headers, byte[] body) {
            this(HttpMethod.valueOf(method), target, headers, body);
        }
    }

    public record Response(int status, HttpHeaders headers, byte[] body) {}

    private record Exchange(Request request, CompletableFuture<Response> answer) {}

    /** Each server has its own resolver, so that a slow name holds up no other. */
    private record Pool(Address address, Worker resolver, SequencedSet<Line> idle) {}

    private final Tls tls;
    private final EventLoop loop = new EventLoop("http-client", this::failAll);
    private final Map<Address, Pool> pools = new HashMap<>();
    private final Set<CompletableFuture<Response>> unanswered = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Throwable ended;

    public HttpConnections(Tls tls) {
        this.tls = tls;
    }

    /**
     * Fails with a {@link ConnectException} only if nothing was sent. It has no timeout: cancelling the answer closes its
     * connection. Callbacks do not run on the connections' thread, so they may block.
     */
    public CompletableFuture<Response> send(Address to, Request request) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        unanswered.add(answer);
        answer.whenComplete((response, error) -> unanswered.remove(answer));
        Throwable cause = ended;
        if (cause != null) {
            answer.completeExceptionally(cause);
        }
        loop.execute(() -> {
            Pool pool = pools.computeIfAbsent(to, _ -> new Pool(to, loop.worker("resolver"), new LinkedHashSet<>()));
            if (pool.idle().isEmpty()) {
                dial(pool, new Exchange(request, answer));
            } else {
                pool.idle().removeLast().carry(new Exchange(request, answer));
            }
        });
        return answer;
    }

    /** Fails every request that has no answer yet. */
    @Override
    public void close() {
        failAll(new IOException("the client is closed"));
        loop.close();
    }

    private void failAll(Throwable cause) {
        ended = cause;
        unanswered.forEach(answer -> answer.completeExceptionally(cause));
    }

    private void dial(Pool pool, Exchange first) {
        Address to = pool.address();
        loop.when(
                pool.resolver().run(() -> new InetSocketAddress(to.host(), to.port())),
                resolved -> {
                    Line line = new Line(pool);
                    ChannelFuture connected =
                            Sockets.connect(loop, resolved, CONNECT_TIMEOUT, () -> tls.dial(to), line);
                    onceOpen(connected, first, () -> {
                        SslHandler ssl = connected.channel().pipeline().get(SslHandler.class);
                        onceOpen(ssl == null ? connected : ssl.handshakeFuture(), first, () -> line.carry(first));
                    });
                },
                failure -> failUnsent(first, failure));
    }

    private void onceOpen(Future<?> step, Exchange first, Runnable next) {
        step.addListener(done -> {
            if (done.isSuccess()) {
                next.run();
            } else {
                failUnsent(first, done.cause());
            }
        });
    }

    private static void failUnsent(Exchange exchange, Throwable cause) {
        fail(exchange, new ConnectException(Sockets.describe(cause)).initCause(cause));
    }

    private static void fail(Exchange exchange, Throwable cause) {
        Thread.startVirtualThread(() -> exchange.answer().completeExceptionally(cause));
    }

    /** One connection. It is idle in its pool, or carries one exchange. */
    private final class Line extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final Pool pool;
        private @Nullable Channel channel;
        private @Nullable Exchange current;
        private boolean reused;

        Line(Pool pool) {
            this.pool = pool;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            channel = context.channel();
            context.pipeline()
                    .addBefore(context.name(), null, new IdleStateHandler(0, 0, IDLE_SECONDS))
                    .addBefore(
                            context.name(),
                            null,
                            new HttpClientCodec(
                                    new HttpDecoderConfig().setMaxChunkSize(Sockets.READ_BYTES), false, false))
                    .addBefore(context.name(), null, new HttpObjectAggregator(Integer.MAX_VALUE));
        }

        void carry(Exchange exchange) {
            Channel open = requireNonNull(channel);
            if (exchange.answer().isDone()) {
                // Its caller has given up, and a late copy must not arrive.
                pool.idle().add(this);
                return;
            }
            current = exchange;
            exchange.answer().whenComplete((response, error) -> {
                if (error != null) {
                    loop.execute(() -> abandon(exchange, open));
                }
            });
            Request request = exchange.request();
            FullHttpRequest message = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1, request.method(), request.target(), Unpooled.wrappedBuffer(request.body()));
            request.headers().forEach(message.headers()::set);
            Address to = pool.address();
            message.headers().set(HttpHeaderNames.HOST, NetUtil.toSocketAddressString(to.host(), to.port()));
            HttpUtil.setContentLength(message, request.body().length);
            open.writeAndFlush(message).addListener(written -> {
                if (!written.isSuccess()) {
                    broke(open, written.cause());
                }
            });
        }

        private void abandon(Exchange exchange, Channel open) {
            if (exchange.equals(current)) {
                current = null;
                Sockets.close(open);
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
            Exchange exchange = current;
            if (exchange == null || message.decoderResult().isFailure()) {
                broke(context.channel(), new IOException("what came is no HTTP answer"));
                return;
            }
            current = null;
            reused = true;
            if (HttpUtil.isKeepAlive(message)) {
                pool.idle().add(this);
            } else {
                context.close();
            }
            Response response =
                    new Response(message.status().code(), message.headers(), ByteBufUtil.getBytes(message.content()));
            Thread.startVirtualThread(() -> exchange.answer().complete(response));
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof IdleStateEvent && pool.idle().remove(this)) {
                context.close();
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            broke(context.channel(), new IOException("the other end closed it"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            broke(context.channel(), cause);
        }

        private void broke(Channel broken, Throwable cause) {
            Exchange exchange = current;
            current = null;
            pool.idle().remove(this);
            Sockets.close(broken);
            if (exchange == null || ended != null) {
                return;
            }
            if (reused && exchange.request().method().equals(HttpMethod.GET)) {
                // The server may have closed an idle connection just as the request left.
                dial(pool, exchange);
            } else {
                fail(exchange, cause);
            }
        }
    }
}
