package dev.shardlog.host;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;

/**
 * Drops a connection that has reached itself. Dialling a dead local node can draw that node's port as the source, and TCP
 * then joins the socket to itself, which would keep the node from ever listening again.
 */
final class SelfConnectionGuard extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
        Channel channel = context.channel();
        boolean toItself = channel.localAddress().equals(channel.remoteAddress());
        if (toItself) {
            // A reset frees the port at once, where an orderly close would hold it for a minute.
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
        }
        context.fireChannelActive();
        if (toItself) {
            Sockets.close(channel);
        }
    }
}
