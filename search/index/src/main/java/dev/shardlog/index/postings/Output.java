package dev.shardlog.index.postings;

import java.io.IOException;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/** Gathers small writes to a file. A caller {@linkplain #reserve reserves} room first, so that no write checks for it. */
final class Output {
    /** The most bytes that {@link #number} writes. */
    static final int NUMBER_BYTES = 9;

    private final IndexOutput file;
    private byte[] bytes = new byte[16 << 10];
    private long base;
    private int at;

    /** How many bits of the byte at {@code at} are taken. */
    private int usedBits;

    Output(IndexOutput file) {
        this.file = file;
        this.base = file.getFilePointer();
    }

    long position() {
        return base + at;
    }

    void reserve(int count) throws IOException {
        if (bytes.length - at < count + Long.BYTES) {
            flush();
            bytes = ArrayUtil.growNoCopy(bytes, count + Long.BYTES);
        }
    }

    void flush() throws IOException {
        file.writeBytes(bytes, at);
        base += at;
        at = 0;
    }

    /** Seven bits a byte, lowest first. It must not be negative. */
    void number(long value) {
        long rest = value;
        for (; rest > 0x7f; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at++] = (byte) rest;
    }

    void int16(int value) {
        BitUtil.VH_LE_SHORT.set(bytes, at, (short) value);
        at += Short.BYTES;
    }

    void int64(long value) {
        BitUtil.VH_LE_LONG.set(bytes, at, value);
        at += Long.BYTES;
    }

    void bytes(byte[] from, int start, int count) {
        ShortCopy.copy(from, start, bytes, at, count);
        at += count;
    }

    /** So many bits, and padding to a byte. */
    void bits(long value, int width) {
        BitUtil.VH_LE_LONG.set(bytes, at, value);
        at += (width + 7) >>> 3;
    }

    /** Gives each value so many bits, lowest first. Only another such run, or {@link #align}, may follow. */
    void pack(int[] values, int count, int width) {
        if (width == 0) {
            return;
        }
        byte[] into = bytes;
        int next = at;
        int used = usedBits;
        long word = into[next] & ((1 << used) - 1);
        for (int i = 0; i < count; i++) {
            word |= (long) values[i] << used;
            used += width;
            BitUtil.VH_LE_LONG.set(into, next, word);
            next += used >>> 3;
            word >>>= used & ~7;
            used &= 7;
        }
        at = next;
        usedBits = used;
    }

    void align() {
        at += (usedBits + 7) >>> 3;
        usedBits = 0;
    }
}
