package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SelfConnectionGuardTest {
    @AutoClose("shutdownGracefully")
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    @Test
    void aSocketThatReachesItselfIsClosedAndItsPortIsFree() throws IOException, InterruptedException {
        Channel channel = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(new SelfConnectionGuard())
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .sync()
                .channel();
        SocketAddress own = channel.localAddress();
        channel.connect(own).sync();

        assertThat(channel.closeFuture().await(30, TimeUnit.SECONDS)).isTrue();
        // The selector releases the descriptor in its next turn.
        loop.schedule(() -> {}, 10, TimeUnit.MILLISECONDS).sync();
        try (ServerSocket listener = new ServerSocket()) {
            listener.bind(own);
            assertThat(listener.getLocalSocketAddress()).isEqualTo(own);
        }
    }
}
