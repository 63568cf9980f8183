package dev.shardlog.index.postings;

import dev.shardlog.runtime.Bytes;

/** Copies a few bytes with a fixed length. The library's copy branches on the length, which no processor can predict for terms. */
final class ShortCopy {
    private static final int BYTES = 2 * Long.BYTES;

    private ShortCopy() {}

    /** It may overwrite what follows in {@code into}. */
    static void copy(byte[] from, int start, byte[] into, int at, int count) {
        if (count <= BYTES && start + BYTES <= from.length && at + BYTES <= into.length) {
            Bytes.putLong(into, at, Bytes.getLong(from, start));
            Bytes.putLong(into, at + Long.BYTES, Bytes.getLong(from, start + Long.BYTES));
        } else {
            System.arraycopy(from, start, into, at, count);
        }
    }
}
