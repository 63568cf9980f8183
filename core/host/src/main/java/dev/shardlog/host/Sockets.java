package dev.shardlog.host;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Opens every socket, so that all have the same transport and options. */
final class Sockets {
    /** Chunks of 16 MiB. A few large messages overflow the usual 4 MiB, and each extra chunk is cleared and then dropped. */
    static final ByteBufAllocator BUFFERS = new PooledByteBufAllocator(
            true,
            1,
            4,
            8 << 10,
            11,
            PooledByteBufAllocator.defaultSmallCacheSize(),
            PooledByteBufAllocator.defaultNormalCacheSize(),
            false);

    /** The most that one read from a socket brings. */
    static final int READ_BYTES = 256 << 10;

    private static final int PROBE_AFTER_SECONDS = 10;
    private static final boolean EPOLL = Epoll.isAvailable();

    private Sockets() {}

    static IoHandlerFactory ioHandler() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /**
     * Blocks until the port is bound, so it must not be called on the loop.
     *
     * @param shakesHands whether a caller needs an answer before it can send a request
     */
    static Channel listen(
            EventLoop loop,
            Address address,
            boolean shakesHands,
            Supplier<List<ChannelHandler>> tls,
            Function<Channel, List<ChannelHandler>> handlers) {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop.netty())
                .channelFactory(() -> EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                // By default epoll takes one connection a turn. NIO takes all of a turn's before the acceptor sees the
                // first.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(EPOLL ? Acceptor.MOST_PER_TURN : Acceptor.perTurn(0)))
                .handler(new Acceptor(loop, shakesHands))
                .childHandler(pipeline(tls, handlers))
                .bind(new InetSocketAddress(address.host(), address.port()))
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw Failure.conflict("cannot listen on port " + address.port() + " of " + address.host() + ": "
                    + describe(bound.cause()));
        }
        return bound.channel();
    }

    static ChannelFuture connect(
            EventLoop loop,
            InetSocketAddress to,
            Duration timeout,
            Supplier<List<ChannelHandler>> tls,
            ChannelHandler handler) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop.netty())
                .channelFactory(() -> EPOLL ? new EpollSocketChannel() : new NioSocketChannel())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) timeout.toMillis())
                .handler(pipeline(tls, channel -> List.of(new SelfConnectionGuard(), handler)));
        if (EPOLL) {
            // TCP backs off for minutes when packets vanish. A new connection notices a healed network within one dial.
            bootstrap.option(EpollChannelOption.TCP_USER_TIMEOUT, (int)
                    loop.timings().unacknowledged().toMillis());
            // A caller that waits for a handshake sends nothing, and would not notice that the listener's machine has
            // gone.
            bootstrap.option(EpollChannelOption.TCP_KEEPIDLE, PROBE_AFTER_SECONDS);
            bootstrap.option(EpollChannelOption.TCP_KEEPINTVL, 1);
        }
        return bootstrap.connect(to);
    }

    static int port(Channel listener) {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Handlers learn of the close through channelInactive.
    static void close(Channel channel) {
        channel.close();
    }

    static String describe(Throwable error) {
        return error.getMessage() == null ? error.getClass().getSimpleName() : error.getMessage();
    }

    /** Every connection's pipeline is built here. */
    private static ChannelInitializer<Channel> pipeline(
            Supplier<List<ChannelHandler>> tls, Function<Channel, List<ChannelHandler>> handlers) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                ChannelConfig config = channel.config();
                config.setOption(ChannelOption.TCP_NODELAY, true);
                config.setOption(ChannelOption.SO_KEEPALIVE, true);
                config.setAllocator(BUFFERS);
                // At most 1 MiB a turn from one connection, so that a bulk stream does not hold up the others.
                config.setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, READ_BYTES).maxMessagesPerRead(4));
                config.setWriteBufferWaterMark(new WriteBufferWaterMark(1 << 20, 2 << 20));
                tls.get().forEach(channel.pipeline()::addLast);
                handlers.apply(channel).forEach(channel.pipeline()::addLast);
            }
        };
    }
}
