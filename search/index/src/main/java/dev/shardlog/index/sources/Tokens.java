package dev.shardlog.index.sources;

import static dev.shardlog.documents.writes.TokenTable.CODE_BITS;
import static dev.shardlog.documents.writes.TokenTable.LONGEST;
import static dev.shardlog.documents.writes.TokenTable.SINGLES;
import static dev.shardlog.documents.writes.TokenTable.lengthOf;
import static dev.shardlog.documents.writes.TokenTable.tokenOf;
import static org.apache.lucene.util.BitUtil.VH_LE_INT;
import static org.apache.lucene.util.BitUtil.VH_LE_LONG;

import dev.shardlog.documents.writes.TokenTable;

/** Writes texts as the codes of a {@link TokenTable}. Any thread may use it. */
final class Tokens {
    static final int SLOTS = 1 << 14;

    private final TokenTable table;

    /** Codes by the hashes of their tokens. Of two that collide, one is never written. */
    private final char[] slots = new char[SLOTS];

    Tokens(TokenTable table) {
        this.table = table;
        for (int code = SINGLES; code < table.count(); code++) {
            slots[slotOf(table.token(code))] = (char) code;
        }
    }

    TokenTable table() {
        return table;
    }

    static int slotOf(long token) {
        return (int) ((token * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - Integer.numberOfTrailingZeros(SLOTS)));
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
            code = Math.max(code, held & (int) (((table.token(held) ^ token) - 1) >> (Long.SIZE - 1)));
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
            at += lengthOf(table.token(both));
            int bytes = 2;
            if (at < text.length) {
                int second = codeAt(text, at);
                at += lengthOf(table.token(second));
                both |= second << CODE_BITS;
                bytes = 3;
            }
            VH_LE_INT.set(into, end, both);
            end += bytes;
        }
        return end;
    }
}
