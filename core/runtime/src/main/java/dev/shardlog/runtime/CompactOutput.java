package dev.shardlog.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the values of a {@link CompactCodec}, whose {@link RecordForms} call the public methods. */
public final class CompactOutput {
    private static final int BUFFER_BYTES = 1024;
    private static final int LONGEST_NUMBER = 10;
    private static final int LEAST_ATTACHED_BYTES = 32 << 10;

    private final OutputStream out;
    private final @Nullable List<byte[]> attached;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private int size;

    /** @param attached takes the large arrays, which then follow the message in that order; null to keep them within it */
    CompactOutput(OutputStream out, @Nullable List<byte[]> attached) {
        this.attached = attached;
        this.out = out;
    }

    public void number(long value) throws IOException {
        if (size + LONGEST_NUMBER > BUFFER_BYTES) {
            flush();
        }
        long rest = value << 1 ^ value >> 63;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            buffer[size++] = (byte) (rest | 0x80);
        }
        buffer[size++] = (byte) rest;
    }

    void bytes(byte[] bytes) throws IOException {
        if (attached != null && bytes.length >= LEAST_ATTACHED_BYTES) {
            number(-bytes.length);
            attached.add(bytes);
        } else {
            inline(bytes);
        }
    }

    private void inline(byte[] bytes) throws IOException {
        number(bytes.length);
        if (size + bytes.length > BUFFER_BYTES) {
            flush();
            out.write(bytes);
        } else {
            System.arraycopy(bytes, 0, buffer, size, bytes.length);
            size += bytes.length;
        }
    }

    /** Half of a surrogate pair becomes U+FFFD, as it does in CBOR and in an index's terms. */
    void text(String text) throws IOException {
        for (int at = 0; at < text.length(); at++) {
            if (Character.isSurrogate(text.charAt(at))) {
                int[] whole = text.codePoints()
                        .map(point -> Character.getType(point) == Character.SURROGATE ? 0xFFFD : point)
                        .toArray();
                inline(new String(whole, 0, whole.length).getBytes(UTF_8));
                return;
            }
        }
        inline(text.getBytes(UTF_8));
    }

    public void truth(boolean value) throws IOException {
        number(value ? 1 : 0);
    }

    public void integer(int value) throws IOException {
        number(value);
    }

    public void single(float value) throws IOException {
        number(Float.floatToRawIntBits(value));
    }

    public void real(double value) throws IOException {
        number(Double.doubleToRawLongBits(value));
    }

    void numbers(long[] values) throws IOException {
        number(values.length);
        for (long value : values) {
            number(value);
        }
    }

    void flush() throws IOException {
        out.write(buffer, 0, size);
        size = 0;
    }
}
