package dev.shardlog.host;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.shardlog.host.Frames.Frame;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One connection's zstd streams, one each way. A compressed frame stands for one whole plain frame, and may refer to the
 * earlier compressed ones. Plain frames pass between them, and never enter that history.
 *
 * <pre>
 * | length 4 | version 1 | kind 1 | plain length 4 | compressed length 4 | zstd | padding |
 * </pre>
 *
 * The padding keeps the ratio under {@link #MOST_RATIO}, so what a peer can make a node inflate is bounded by what it sends.
 */
final class Compression implements AutoCloseable {
    /** A larger frame would hold up the loop for over 3 ms, so it goes plain. */
    static final int MOST_PLAIN_BYTES = 1 << 20;

    static final int MOST_RATIO = 16;

    /** A connection gets a stream, which takes about a megabyte at each end, once it has carried this much. */
    static final int BUSY_BYTES = 64 << 10;

    static final int WINDOW_LOG = 18;

    private static final int LEAST_PLAIN_BYTES = 256;

    /** It sends 7% less than level 1, for a fifth more CPU. Level 3 would save 4% more, for half as much again. */
    private static final int LEVEL = 2;

    private static final int PLAIN_LENGTH_AT = 2;
    private static final int COMPRESSED_LENGTH_AT = 6;
    private static final int ZSTD_AT = 10;

    private final IntPredicate affordable;
    private @Nullable ZstdCompressCtx outgoing;
    private @Nullable ZstdDecompressCtx incoming;
    private long offeredBytes;

    /** @param affordable whether so many bytes may be compressed now */
    Compression(IntPredicate affordable) {
        this.affordable = affordable;
    }

    /** Returns the frame to send in this one's place, which may be itself. Frames must leave in the order of these calls. */
    ByteBuf deflate(ByteBuf frame) {
        int plain = frame.readableBytes() - Integer.BYTES;
        if (plain < LEAST_PLAIN_BYTES || plain > MOST_PLAIN_BYTES) {
            return frame;
        }
        offeredBytes += plain;
        if (offeredBytes < BUSY_BYTES || !affordable.test(plain)) {
            return frame;
        }
        if (outgoing == null) {
            outgoing = new ZstdCompressCtx().setLevel(LEVEL).setWindowLog(WINDOW_LOG);
        }
        int start = Integer.BYTES + ZSTD_AT;
        int bound = (int) Zstd.compressBound(plain);
        ByteBuf packed = Sockets.BUFFERS.directBuffer(start + bound);
        ByteBuffer room = packed.nioBuffer(start, bound).slice();
        for (ByteBuffer piece : frame.nioBuffers(frame.readerIndex() + Integer.BYTES, plain)) {
            outgoing.compressByteBufferStream(room, piece, EndDirective.CONTINUE);
            Invariants.require(!piece.hasRemaining(), "a frame fits zstd's bound");
        }
        Invariants.require(
                outgoing.compressByteBufferStream(room, ByteBuffer.allocate(0), EndDirective.FLUSH),
                "a frame fits zstd's bound");
        frame.release();
        int compressed = room.position();
        int length = Math.max(ZSTD_AT + compressed, Math.max(Frames.HEADER_BYTES, Math.ceilDiv(plain, MOST_RATIO)));
        packed.writeInt(length).writeByte(Frames.VERSION).writeByte(Frames.COMPRESSED);
        packed.writeInt(plain).writeInt(compressed).writerIndex(start + compressed);
        return packed.writeZero(length - ZSTD_AT - compressed);
    }

    /** Takes a compressed frame without its length. Throws a {@link Failure} if it is malformed, after which the stream is useless. */
    Frame inflate(byte[] bytes, int length) {
        int plain = Bytes.getInt(bytes, PLAIN_LENGTH_AT);
        int compressed = Bytes.getInt(bytes, COMPRESSED_LENGTH_AT);
        if (plain < Frames.HEADER_BYTES
                || plain > Math.min(MOST_PLAIN_BYTES, (long) MOST_RATIO * length)
                || compressed < 0
                || compressed > length - ZSTD_AT) {
            throw Failure.invalid("a compressed frame of " + length + " bytes that claims to hold " + plain);
        }
        if (incoming == null) {
            incoming = new ZstdDecompressCtx().setLongMax(WINDOW_LOG);
        }
        ByteBuffer input = ByteBuffer.wrap(bytes, ZSTD_AT, compressed);
        // The spare byte shows a frame that holds more than it claims.
        ByteBuffer output = ByteBuffer.allocate(plain + 1);
        try {
            incoming.decompressByteBufferStream(output, input);
        } catch (ZstdException malformed) {
            throw Failure.invalid("a malformed compressed frame: " + malformed.getMessage());
        }
        if (input.hasRemaining() || output.position() != plain) {
            throw Failure.invalid("a compressed frame that does not hold the " + plain + " bytes that it claims");
        }
        return new Frame(output.array(), plain);
    }

    @Override
    public void close() {
        if (outgoing != null) {
            outgoing.close();
        }
        if (incoming != null) {
            incoming.close();
        }
    }
}
