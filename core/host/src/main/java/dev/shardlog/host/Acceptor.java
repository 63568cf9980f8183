package dev.shardlog.host;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;

/**
 * Decides how many queued connections a turn of the loop takes. A turn serves every open connection, so it lasts the longer the more
 * there are. If it takes a fixed share of that number, a newcomer's wait does not grow with the crowd, and handshakes never fill a turn.
 */
final class Acceptor extends ChannelInboundHandlerAdapter {
    /** The length of Linux's queue, by default. */
    static final int MOST_PER_TURN = 4096;

    private static final int LEAST_PER_TURN = 16;
    private static final int PART_PER_TURN = 16;

    /** Linux's TCP_ESTABLISHED. */
    private static final int ESTABLISHED = 1;

    private final EventLoop loop;
    private final boolean dropsLeavers;
    private int open;
    private int taken;
    private boolean paused;

    /** @param dropsLeavers whether a connection begins with a handshake, which a caller that has closed its end cannot finish */
    Acceptor(EventLoop loop, boolean dropsLeavers) {
        this.loop = loop;
        this.dropsLeavers = dropsLeavers;
    }

    /** How many a turn takes while so many are open. */
    static int perTurn(int open) {
        return Math.max(LEAST_PER_TURN, open / PART_PER_TURN);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        loop.noteAccept();
        Channel connection = (Channel) message;
        if (dropsLeavers && hasLeft(connection)) {
            connection.unsafe().closeForcibly();
            return;
        }
        open++;
        context.fireChannelRead(connection);
        connection.closeFuture().addListener(closed -> loop.execute(() -> open--));
        if (++taken >= perTurn(open)) {
            paused = true;
            context.channel().config().setAutoRead(false);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        taken = 0;
        if (paused) {
            paused = false;
            context.channel().config().setAutoRead(true);
        }
        context.fireChannelReadComplete();
    }

    /** Only epoll's sockets can tell without being read. */
    private static boolean hasLeft(Channel connection) {
        return connection instanceof EpollSocketChannel socket
                && socket.tcpInfo().state() != ESTABLISHED;
    }
}
