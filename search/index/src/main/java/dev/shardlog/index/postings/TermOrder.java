package dev.shardlog.index.postings;

import dev.shardlog.runtime.Bytes;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;

/** Compares terms by their first eight bytes at once, which settles it for most words. */
public final class TermOrder {
    private TermOrder() {}

    /** The first eight bytes, padded with zeros, as a signed number. Terms whose keys differ are in the order of their keys. */
    public static long keyOf(BytesRef term) {
        int length = Math.min(term.length, Long.BYTES);
        long key = 0;
        if (length > 0 && term.offset + Long.BYTES <= term.bytes.length) {
            key = Bytes.getLong(term.bytes, term.offset) & (-1L << (Long.SIZE - Byte.SIZE * length));
        } else {
            for (int i = 0; i < length; i++) {
                key |= (term.bytes[term.offset + i] & 0xffL) << (Long.SIZE - Byte.SIZE * (i + 1));
            }
        }
        return key ^ Long.MIN_VALUE;
    }

    /** Compares two terms that have the same key. */
    static int breakTie(BytesRef one, BytesRef other) {
        return Math.min(one.length, other.length) <= Long.BYTES ? one.length - other.length : one.compareTo(other);
    }

    /** The length of the common prefix of two different terms. */
    static int sharedBytes(BytesRef one, BytesRef other) {
        long difference = keyOf(one) ^ keyOf(other);
        return difference != 0
                ? Math.min(Long.numberOfLeadingZeros(difference) / Byte.SIZE, Math.min(one.length, other.length))
                : Arrays.mismatch(
                        one.bytes,
                        one.offset,
                        one.offset + one.length,
                        other.bytes,
                        other.offset,
                        other.offset + other.length);
    }
}
