package dev.shardlog.index.sources;

import static dev.shardlog.documents.writes.TokenTable.CODE_BITS;
import static dev.shardlog.documents.writes.TokenTable.CODES;
import java.util.Arrays;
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

    private static final int WALKS = 4;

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

    /**
     * Returns where the codes end.
     *
     * @param steps room for a number for each byte of the text
     */
    int write(byte[] text, char[] steps, byte[] into, int from) {
        lookAhead(text, steps);
        int end = from;
        for (int at = 0; at < text.length; ) {
            int first = steps[at] != 0 ? steps[at] : stepAt(text, at);
            at += first >>> CODE_BITS;
            int both = first & (CODES - 1);
            int bytes = 2;
            if (at < text.length) {
                int second = steps[at] != 0 ? steps[at] : stepAt(text, at);
                at += second >>> CODE_BITS;
                both |= (second & (CODES - 1)) << CODE_BITS;
                bytes = 3;
            }
            VH_LE_INT.set(into, end, both);
            end += bytes;
        }
        return end;
    }

    /** A piece's length, above its code. */
    private char stepAt(byte[] text, int at) {
        int code = codeAt(text, at);
        return (char) ((lengthOf(table.token(code)) << CODE_BITS) | code);
    }

    /**
     * Notes most of the steps that {@link #write} will take, and 0 elsewhere. Each step waits for the one before, so this walks through
     * several parts of the text at once. A walk that begins amid a piece soon falls in with the true one.
     */
    private void lookAhead(byte[] text, char[] steps) {
        Arrays.fill(steps, 0, text.length, (char) 0);
        int part = text.length / WALKS;
        int[] places = new int[WALKS];
        Arrays.setAll(places, walk -> walk * part);
        for (boolean going = part > 0; going; ) {
            going = false;
            for (int walk = 0; walk < WALKS; walk++) {
                int at = places[walk];
                if (at < (walk + 1) * part) {
                    steps[at] = stepAt(text, at);
                    places[walk] = at + (steps[at] >>> CODE_BITS);
                    going = true;
                }
            }
        }
    }
}
