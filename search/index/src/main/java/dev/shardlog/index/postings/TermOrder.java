package dev.shardlog.index.postings;

import dev.shardlog.runtime.Bytes;
import org.apache.lucene.util.BytesRef;

/** Compares terms by their first eight bytes at once, which settles it for most words. */
public final class TermOrder {
    /** How much of a term its two keys hold. */
    static final int KEYS_BYTES = 2 * Long.BYTES;

    private TermOrder() {}

    /** The first eight bytes, padded with zeros, as a signed number. Terms whose keys differ are in the order of their keys. */
    public static long keyOf(BytesRef term) {
        return keyOf(term, 0);
    }

    /** The same for the next eight, which orders terms that have the same key. */
    static long secondKeyOf(BytesRef term) {
        return keyOf(term, Long.BYTES);
    }

    private static long keyOf(BytesRef term, int from) {
        int length = Math.max(0, Math.min(term.length - from, Long.BYTES));
        int start = term.offset + from;
        long key = 0;
        if (start + Long.BYTES <= term.bytes.length) {
            // In two steps, since a shift by 64 does nothing.
            key = Bytes.getLong(term.bytes, start) & ~(-1L >>> (4 * length) >>> (4 * length));
        } else {
            for (int i = 0; i < length; i++) {
                key |= (term.bytes[start + i] & 0xffL) << (Long.SIZE - Byte.SIZE * (i + 1));
            }
        }
        return key ^ Long.MIN_VALUE;
    }

    /** Compares two terms that have the same key. */
    static int breakTie(BytesRef one, BytesRef other) {
        int order = Long.compare(secondKeyOf(one), secondKeyOf(other));
        return order != 0 ? order : breakSecondTie(one, other);
    }

    /** The same, if their second keys are equal too. */
    static int breakSecondTie(BytesRef one, BytesRef other) {
        return Math.min(one.length, other.length) <= KEYS_BYTES ? one.length - other.length : one.compareTo(other);
    }
}
