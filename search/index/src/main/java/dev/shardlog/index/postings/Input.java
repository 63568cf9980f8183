package dev.shardlog.index.postings;

import java.io.IOException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/** Reads what an {@link Output} wrote, for one thread. A caller {@linkplain #load loads} bytes first, so that no read checks for them. */
final class Input {
    /** A checked folder takes a longer read for a scan, and does not cache its page. */
    private static final int PIECE_BYTES = 1000;

    private final IndexInput file;
    private final long end;
    private final int aheadBytes;

    /** The first is at position {@code base}, and the next at {@code at}. A long can be read anywhere up to {@code limit}. */
    private byte[] bytes = new byte[Long.BYTES];

    private long base;
    private int at;
    private int limit;

    /** @param end it reads nothing from here on */
    Input(IndexInput shared, long end, int aheadBytes) {
        this.file = shared.clone();
        this.end = end;
        this.aheadBytes = aheadBytes;
    }

    long position() {
        return base + at;
    }

    void seek(long position) {
        if (position >= base && position <= base + limit) {
            at = (int) (position - base);
        } else {
            base = position;
            at = 0;
            limit = 0;
        }
    }

    /** Makes the next bytes readable, or all that are left. */
    void load(int count) throws IOException {
        if (limit - at < count && base + limit < end) {
            fill(count);
        }
    }

    private void fill(int wanted) throws IOException {
        base += at;
        at = 0;
        limit = 0;
        int count = (int) Math.min(Math.max(wanted, aheadBytes), end - base);
        bytes = ArrayUtil.growNoCopy(bytes, count + Long.BYTES);
        file.seek(base);
        for (int done = 0; done < count; done += PIECE_BYTES) {
            file.readBytes(bytes, done, Math.min(PIECE_BYTES, count - done));
        }
        limit = count;
    }

    long number() {
        int next = bytes[at++];
        long value = next & 0x7f;
        for (int shift = 7; next < 0; shift += 7) {
            next = bytes[at++];
            value |= (next & 0x7fL) << shift;
        }
        return value;
    }

    int int16() {
        at += Short.BYTES;
        return Short.toUnsignedInt((short) BitUtil.VH_LE_SHORT.get(bytes, at - Short.BYTES));
    }

    void bytes(byte[] into, int start, int count) {
        ShortCopy.copy(bytes, at, into, start, count);
        at += count;
    }

    /** The packed value that starts so many bits ahead. It does not move. */
    int packed(long bit, int width) {
        long word = (long) BitUtil.VH_LE_LONG.get(bytes, at + (int) (bit >>> 3));
        return (int) (word >>> (bit & 7)) & ((1 << width) - 1);
    }
}
