package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import java.lang.reflect.Type;

/**
 * The unit of the binary protocol.
 *
 * <pre>
 * | length 4 | version 1 | kind 1 | call 8 | name length 1 | name | body (CBOR) |
 * </pre>
 *
 * The length counts what follows it. A call's number is its dialer's choice, and 0 in the handshake. Only a request
 * has a name: that of its class, from the module's package on, such as {@code protocol.Routes$Lookup}.
 */
final class Frames {
    static final byte VERSION = 1;

    static final byte HANDSHAKE = 1;
    static final byte REQUEST = 2;
    static final byte PART = 3;
    static final byte ANSWER = 4;
    static final byte FAILURE = 5;

    static final int HEADER_BYTES = 11;
    static final int MAX_BYTES = Network.MAX_MESSAGE_BYTES + HEADER_BYTES + 255;

    private static final int FIRST_GUESS_BYTES = 512;
    private static final byte[] NO_NAME = {};
    private static final ClassValue<byte[]> NAMES = new ClassValue<>() {
        @Override
        protected byte[] computeValue(Class<?> request) {
            return name(request).getBytes(UTF_8);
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
            return Wire.decode(bytes, start, length - start, type);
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

    static String name(Class<?> request) {
        return request.getName().replace("dev.shardlog.", "");
    }

    static ByteBuf failure(long call, Failure failure) {
        return encode(FAILURE, call, new Refusal(failure.kind(), failure.getMessage()));
    }

    /** Throws a {@link Failure} if the body is too large. */
    static ByteBuf encode(byte kind, long call, Object body) {
        byte[] name = kind == REQUEST ? NAMES.get(body.getClass()) : NO_NAME;
        ByteBuf frame = Sockets.BUFFERS.directBuffer(FIRST_GUESS_BYTES);
        frame.writeInt(0).writeByte(VERSION).writeByte(kind).writeLong(call);
        frame.writeByte(name.length).writeBytes(name);
        Wire.encode(body, new ByteBufOutputStream(frame));
        int length = frame.readableBytes() - Integer.BYTES;
        if (length > MAX_BYTES) {
            frame.release();
            throw new Failure(
                    Failure.Kind.TOO_LARGE,
                    "a message of " + length + " bytes; the limit is " + Network.MAX_MESSAGE_BYTES);
        }
        return frame.setInt(0, length);
    }
}
