package dev.shardlog.index.sources;

import static org.apache.lucene.util.BitUtil.VH_LE_INT;
import static org.apache.lucene.util.BitUtil.VH_LE_LONG;

import java.io.IOException;
import java.util.Arrays;

/**
 * Common pieces of texts, of up to seven bytes, each with a code of twelve bits. A text is the codes of its pieces, so reading it takes
 * one load and one store for each. Any thread may use it. See journal/token-texts.md.
 *
 * <pre>
 * table   | magic: 4 | for each code past those of the 256 single bytes: | length: 1 | piece |
 * text    | for each two codes: 3 | for an odd one at the end: 2 |
 * </pre>
 */
final class Tokens {
    static final int CODE_BITS = 12;
    static final int CODES = 1 << CODE_BITS;
    static final int SINGLES = 256;
    static final int LONGEST = 7;
    static final int SLOTS = 1 << 14;

    /** No dictionary of zstd's begins like this. */
    private static final byte[] MAGIC = {'T', 'o', 'k', 1};

    private static final int LENGTH_SHIFT = LONGEST * Byte.SIZE;

    /** By code. A <b>token</b> has a piece in its low bytes, and the length in the highest. */
    private final long[] tokens = new long[CODES];

    /** Codes by the hashes of their tokens. Of two that collide, one is never written. */
    private final char[] slots = new char[SLOTS];

    private final int count;

    /** @param pieces tokens of two bytes or more */
    Tokens(long[] pieces) {
        // A longer piece has a higher code.
        long[] rising = pieces.clone();
        Arrays.sort(rising);
        this.count = SINGLES + rising.length;
        for (int code = 0; code < count; code++) {
            tokens[code] = code < SINGLES ? tokenOf(code, 1) : rising[code - SINGLES];
        }
        for (int code = SINGLES; code < count; code++) {
            slots[slotOf(tokens[code])] = (char) code;
        }
    }

    static boolean isTable(byte[] bytes) {
        return Arrays.mismatch(bytes, MAGIC) == MAGIC.length || Arrays.equals(bytes, MAGIC);
    }

    static Tokens read(byte[] table) throws IOException {
        byte[] padded = Arrays.copyOf(table, table.length + Long.BYTES);
        long[] pieces = new long[CODES - SINGLES];
        int size = 0;
        for (int at = MAGIC.length; at < table.length; at += 1 + table[at]) {
            if (table[at] < 2 || table[at] > LONGEST || at + table[at] >= table.length || size == pieces.length) {
                throw new IOException("a table of tokens is malformed");
            }
            pieces[size++] = tokenOf((long) VH_LE_LONG.get(padded, at + 1), table[at]);
        }
        return new Tokens(Arrays.copyOf(pieces, size));
    }

    byte[] table() {
        byte[] table = Arrays.copyOf(MAGIC, MAGIC.length + Long.BYTES * (count + 1));
        int at = MAGIC.length;
        for (int code = SINGLES; code < count; code++) {
            table[at] = (byte) lengthOf(tokens[code]);
            VH_LE_LONG.set(table, at + 1, tokens[code]);
            at += 1 + table[at];
        }
        return Arrays.copyOf(table, at);
    }

    /** That of the first of eight bytes. */
    static long tokenOf(long eight, int length) {
        return (eight & ((1L << (Byte.SIZE * length)) - 1)) | ((long) length << LENGTH_SHIFT);
    }

    static int lengthOf(long token) {
        return (int) (token >>> LENGTH_SHIFT);
    }

    static int slotOf(long token) {
        return (int) ((token * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - Integer.numberOfTrailingZeros(SLOTS)));
    }

    long token(int code) {
        return tokens[code];
    }

    /** The code of the longest piece at a place. Past the text's end it reads zeros. */
    int codeAt(byte[] text, int at) {
        long eight = 0;
        if (at + Long.BYTES <= text.length) {
            eight = (long) VH_LE_LONG.get(text, at);
        } else {
            for (int last = text.length - 1; last >= at; last--) {
                eight = (eight << Byte.SIZE) | Byte.toUnsignedInt(text[last]);
            }
        }
        int code = (int) eight & (SINGLES - 1);
        // It tries every length, since a branch on each would be mispredicted.
        for (int length = 2; length <= LONGEST; length++) {
            long token = tokenOf(eight, length);
            int held = slots[slotOf(token)];
            code = Math.max(code, held & (int) (((tokens[held] ^ token) - 1) >> (Long.SIZE - 1)));
        }
        return code;
    }

    /** The room that {@link #write} needs. */
    static int mostBytes(int plainBytes) {
        return plainBytes / 2 * 3 + 2 * Integer.BYTES;
    }

    /** Returns where the codes end. */
    int write(byte[] text, byte[] into, int from) {
        int end = from;
        for (int at = 0; at < text.length; ) {
            int both = codeAt(text, at);
            at += lengthOf(tokens[both]);
            int bytes = 2;
            if (at < text.length) {
                int second = codeAt(text, at);
                at += lengthOf(tokens[second]);
                both |= second << CODE_BITS;
                bytes = 3;
            }
            VH_LE_INT.set(into, end, both);
            end += bytes;
        }
        return end;
    }

    /** Fills an array of the text's length. */
    void read(byte[] packed, int from, int to, byte[] text) throws IOException {
        int next = from;
        int at = 0;
        for (; next + Integer.BYTES <= to && at + 2 * Long.BYTES <= text.length; next += 3) {
            int both = (int) VH_LE_INT.get(packed, next);
            long first = tokens[both & (CODES - 1)];
            long second = tokens[(both >> CODE_BITS) & (CODES - 1)];
            VH_LE_LONG.set(text, at, first);
            at += lengthOf(first);
            VH_LE_LONG.set(text, at, second);
            at += lengthOf(second);
        }
        for (int shift = 0; at < text.length; next += shift == 0 ? 1 : 2, shift ^= Byte.SIZE / 2) {
            if (next + 2 > to) {
                throw new IOException("a record is shorter than it says");
            }
            int two = Byte.toUnsignedInt(packed[next]) | (Byte.toUnsignedInt(packed[next + 1]) << Byte.SIZE);
            long token = tokens[(two >> shift) & (CODES - 1)];
            for (int i = 0; i < lengthOf(token) && at < text.length; i++) {
                text[at++] = (byte) (token >> (Byte.SIZE * i));
            }
        }
    }
}
