package dev.shardlog.host;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Netty's decoder, which also tells how much memory its messages take, the unfinished one included. */
final class RequestDecoder extends HttpRequestDecoder {
    /** The objects around a message, or around one header. */
    private static final int OBJECTS_BYTES = 200;

    /** The shortest header is a letter, a colon and a line's end. */
    private static final int SHORTEST_HEADER_BYTES = 3;

    private long unfinishedBytes;

    RequestDecoder(HttpDecoderConfig config) {
        super(config);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> out) throws Exception {
        int before = input.readableBytes();
        super.decode(context, input, out);
        unfinishedBytes = out.isEmpty() ? unfinishedBytes + before - input.readableBytes() : 0;
    }

    /** At most what it holds of a message that has not all arrived. */
    long heldBytes() {
        return internalBuffer().capacity() + unfinishedBytes * OBJECTS_BYTES / SHORTEST_HEADER_BYTES;
    }

    static long bytesOf(HttpObject message) {
        return OBJECTS_BYTES
                + (message instanceof HttpRequest request ? request.uri().length() + bytesOf(request.headers()) : 0)
                + (message instanceof HttpContent content ? content.content().readableBytes() : 0)
                + (message instanceof LastHttpContent last ? bytesOf(last.trailingHeaders()) : 0);
    }

    private static long bytesOf(HttpHeaders headers) {
        long bytes = OBJECTS_BYTES;
        for (Iterator<Map.Entry<CharSequence, CharSequence>> all = headers.iteratorCharSequence(); all.hasNext(); ) {
            Map.Entry<CharSequence, CharSequence> header = all.next();
            bytes +=
                    OBJECTS_BYTES + header.getKey().length() + header.getValue().length();
        }
        return bytes;
    }
}
