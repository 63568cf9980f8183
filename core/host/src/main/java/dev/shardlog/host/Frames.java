package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Type;
import java.util.List;

/**
 * The unit of the binary protocol.
 *
 * <pre>
 * | length 4 | version 1 | kind 1 | call 8 | attached 4 | name length 1 | name | body (CBOR) | arrays |
 * </pre>
 *
 * The length counts what follows it, and {@code attached} the body's large arrays. A call's number is its dialer's choice, and 0 in the handshake. Only a request
 * has a name: its {@link dev.shardlog.runtime.WireName}.
 */
final class Frames {
    static final byte VERSION = 1;

    static final byte HANDSHAKE = 1;
    static final byte REQUEST = 2;
    static final byte PART = 3;
    static final byte ANSWER = 4;
    static final byte FAILURE = 5;

    /** Holds another frame, and has the layout of {@link Compression}. */
    static final byte COMPRESSED = 6;

    static final int HEADER_BYTES = 15;
    static final int MAX_BYTES = Network.MAX_MESSAGE_BYTES + HEADER_BYTES + 255;

    private static final int ATTACHED_AT = 10;

    private static final byte[] NO_NAME = {};
    private static final ClassValue<byte[]> NAMES = new ClassValue<>() {
        @Override
        protected byte[] computeValue(Class<?> request) {
            return Wire.nameOf(request).getBytes(UTF_8);
        }
    };

    /** The body of a {@link #FAILURE}. */
    record Refusal(Failure.Kind kind, String message) {}

    /** A received frame without its length. The array is reused as soon as the frame has been handled. */
    record Frame(byte[] bytes, int length) {
        Frame {
            if (bytes[0] != VERSION) {
                throw Failure.invalid("protocol version " + bytes[0] + ", where this node speaks " + VERSION);
            }
            if (HEADER_BYTES + nameLength(bytes) > length) {
                throw Failure.invalid("a name that is longer than its frame");
            }
            if (Integer.toUnsignedLong(Bytes.getInt(bytes, ATTACHED_AT)) > length - HEADER_BYTES - nameLength(bytes)) {
                throw Failure.invalid("arrays that are longer than their frame");
            }
        }

        byte kind() {
            return bytes[1];
        }

        long call() {
            return Bytes.getLong(bytes, 2);
        }

        String name() {
            return new String(bytes, HEADER_BYTES, nameLength(bytes), UTF_8);
        }

        Object body(Type type) {
            int start = HEADER_BYTES + nameLength(bytes);
            int attached = Bytes.getInt(bytes, ATTACHED_AT);
            return Wire.decode(bytes, start, length - start - attached, attached, type);
        }

        Failure failure() {
            Refusal refusal = (Refusal) body(Refusal.class);
            return new Failure(refusal.kind(), refusal.message());
        }

        /** The body of a handshake frame; any other frame is an error. */
        <T> T step(Class<T> type) {
            return switch (kind()) {
                case HANDSHAKE -> type.cast(body(type));
                case FAILURE -> throw failure();
                default -> throw Failure.invalid("a frame before the handshake's end");
            };
        }

        private static int nameLength(byte[] bytes) {
            return Byte.toUnsignedInt(bytes[HEADER_BYTES - 1]);
        }
    }

    private Frames() {}

    static ByteBuf failure(long call, Failure failure) {
        return encode(FAILURE, call, new Refusal(failure.kind(), failure.getMessage()));
    }

    /** For what every level has alike. */
    static ByteBuf encode(byte kind, long call, Object body) {
        return encode(kind, call, body, Integer.MAX_VALUE);
    }

    /** Throws a {@link Failure} if the body is too large, or needs a later level. */
    static ByteBuf encode(byte kind, long call, Object body, int level) {
        byte[] name = kind == REQUEST ? NAMES.get(body.getClass()) : NO_NAME;
        FrameOutput out = new FrameOutput(Integer.BYTES + HEADER_BYTES + name.length);
        List<byte[]> arrays;
        try {
            arrays = Wire.encode(body, level, out);
        } catch (Failure tooNew) {
            out.abandon();
            throw tooNew;
        }
        ByteBuf frame = out.finish();
        long attached = 0;
        for (byte[] array : arrays) {
            attached += array.length;
        }
        long length = frame.readableBytes() - Integer.BYTES + attached;
        if (length > MAX_BYTES) {
            frame.release();
            throw new Failure(
                    Failure.Kind.TOO_LARGE,
                    "a message of " + length + " bytes; the limit is " + Network.MAX_MESSAGE_BYTES);
        }
        int end = frame.writerIndex();
        frame.writerIndex(0)
                .writeInt((int) length)
                .writeByte(VERSION)
                .writeByte(kind)
                .writeLong(call);
        frame.writeInt((int) attached).writeByte(name.length).writeBytes(name).writerIndex(end);
        if (arrays.isEmpty()) {
            return frame;
        }
        // The arrays are copied only when the socket takes them, so those that wait for a slow peer cost no more
        // memory.
        CompositeByteBuf whole =
                Sockets.BUFFERS.compositeBuffer(1 + arrays.size()).addComponent(true, frame);
        arrays.forEach(array -> whole.addComponent(true, Unpooled.wrappedBuffer(array)));
        return whole;
    }
}
