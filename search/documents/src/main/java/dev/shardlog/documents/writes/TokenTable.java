package dev.shardlog.documents.writes;

import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Common pieces of {@linkplain Cut texts}, of up to seven bytes, each with a code of twelve bits. A text is the codes of its pieces, so reading it
 * takes one load and one store for each. Any thread may use it. See journal/token-texts.md.
 *
 * <pre>
 * table   | magic: 4 | for each code past those of the 256 single bytes: | length: 1 | piece |
 * text    | for each two codes: 3 | for an odd one at the end: 2 |
 * </pre>
 */
public final class TokenTable {
    public static final int CODE_BITS = 12;
    public static final int CODES = 1 << CODE_BITS;
    public static final int SINGLES = 256;
    public static final int LONGEST = 7;
    public static final int HEAP_BYTES = CODES * Long.BYTES;

    /** No dictionary of zstd's begins like this. */
    private static final byte[] MAGIC = {'T', 'o', 'k', 1};

    private static final int LENGTH_SHIFT = LONGEST * Byte.SIZE;
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** By code. A <b>token</b> has a piece in its low bytes, and the length in the highest. */
    private final long[] tokens = new long[CODES];

    private final int count;
    private final long id;

    /** @param pieces tokens of two bytes or more */
    public TokenTable(long[] pieces) {
        // A longer piece has a higher code.
        long[] rising = pieces.clone();
        Arrays.sort(rising);
        this.count = SINGLES + rising.length;
        for (int code = 0; code < count; code++) {
            tokens[code] = code < SINGLES ? tokenOf(code, 1) : rising[code - SINGLES];
        }
        this.id = Bytes.getLong(Bytes.newSha256().digest(encode()), 0);
    }

    public static boolean isTable(byte[] bytes) {
        return Arrays.mismatch(bytes, MAGIC) == MAGIC.length || Arrays.equals(bytes, MAGIC);
    }

    public static TokenTable decode(byte[] table) throws IOException {
        byte[] padded = Arrays.copyOf(table, table.length + Long.BYTES);
        long[] pieces = new long[CODES - SINGLES];
        int size = 0;
        for (int at = MAGIC.length; at < table.length; at += 1 + table[at]) {
            if (table[at] < 2 || table[at] > LONGEST || at + table[at] >= table.length || size == pieces.length) {
                throw new IOException("a table of tokens is malformed");
            }
            pieces[size++] = tokenOf((long) LONGS.get(padded, at + 1), table[at]);
        }
        return new TokenTable(Arrays.copyOf(pieces, size));
    }

    public byte[] encode() {
        byte[] table = Arrays.copyOf(MAGIC, MAGIC.length + Long.BYTES * (count + 1));
        int at = MAGIC.length;
        for (int code = SINGLES; code < count; code++) {
            table[at] = (byte) lengthOf(tokens[code]);
            LONGS.set(table, at + 1, tokens[code]);
            at += 1 + table[at];
        }
        return Arrays.copyOf(table, at);
    }

    /** The start of its SHA-256, so it is the same on every node. */
    public long id() {
        return id;
    }

    /** How many codes it has. */
    public int count() {
        return count;
    }

    /** That of the first of eight bytes. */
    public static long tokenOf(long eight, int length) {
        return (eight & ((1L << (Byte.SIZE * length)) - 1)) | ((long) length << LENGTH_SHIFT);
    }

    public static int lengthOf(long token) {
        return (int) (token >>> LENGTH_SHIFT);
    }

    public long token(int code) {
        return tokens[code];
    }

    /** Fills an array of the text's length. */
    public void read(byte[] packed, int from, int to, byte[] text) throws IOException {
        int next = from;
        int at = 0;
        for (; next + Integer.BYTES <= to && at + 2 * Long.BYTES <= text.length; next += 3) {
            int both = (int) INTS.get(packed, next);
            long first = tokens[both & (CODES - 1)];
            long second = tokens[(both >> CODE_BITS) & (CODES - 1)];
            LONGS.set(text, at, first);
            at += lengthOf(first);
            LONGS.set(text, at, second);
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
