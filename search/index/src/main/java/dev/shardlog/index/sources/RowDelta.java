package dev.shardlog.index.sources;

import dev.shardlog.runtime.Bytes;
import java.util.Arrays;

/**
 * A row as its differences from an earlier one, its <b>base</b>. It is exact for any two arrays of under 4 KiB, and short if they differ in a
 * few values: after a difference, both go on at their next comma. It is never stored.
 *
 * <pre>
 * for each difference: | bytes of the base to keep: 12 bits | to drop after those: 10 | to add: 10 | the added bytes |
 * </pre>
 */
public final class RowDelta {
    private static final int RUN_BITS = 10;
    private static final int LONGEST_RUN = (1 << RUN_BITS) - 1;

    private RowDelta() {}

    /** Returns where it ends, or -1 if it finds none that ends by {@code limit}. */
    public static int write(byte[] row, byte[] base, int baseFrom, int baseTo, byte[] into, int from, int limit) {
        int end = from;
        for (int old = baseFrom, at = 0; ; ) {
            int kept = Arrays.mismatch(row, at, row.length, base, old, baseTo);
            if (kept < 0) {
                return end > limit ? -1 : end;
            }
            at += kept;
            old += kept;
            int numbers = Math.max(0, Row.NUMBERS_BYTES - at);
            int added = runOf(row, at, row.length, numbers);
            int dropped = runOf(base, old, baseTo, numbers);
            if (Math.max(added, dropped) > LONGEST_RUN || end + Integer.BYTES + added > limit) {
                return -1;
            }
            Bytes.putInt(into, end, (kept << (2 * RUN_BITS)) | (dropped << RUN_BITS) | added);
            System.arraycopy(row, at, into, end + Integer.BYTES, added);
            end += Integer.BYTES + added;
            at += added;
            old += dropped;
        }
    }

    /**
     * How many bytes a difference takes.
     *
     * @param numbers what is left of the row's version and position, which keep their places
     */
    private static int runOf(byte[] bytes, int from, int to, int numbers) {
        if (numbers > 0) {
            return Math.min(numbers, to - from);
        }
        int at = from;
        while (at < to && bytes[at] != ',') {
            at++;
        }
        return at - from;
    }

    /** Puts the row between {@code rowFrom} and {@code rowTo}, which are its length apart. */
    public static void read(
            byte[] delta, int from, int to, byte[] base, int baseFrom, byte[] row, int rowFrom, int rowTo) {
        int old = baseFrom;
        int at = rowFrom;
        for (int next = from; next < to; ) {
            int counts = Bytes.getInt(delta, next);
            int kept = counts >>> (2 * RUN_BITS);
            int added = counts & LONGEST_RUN;
            System.arraycopy(base, old, row, at, kept);
            System.arraycopy(delta, next + Integer.BYTES, row, at + kept, added);
            old += kept + ((counts >>> RUN_BITS) & LONGEST_RUN);
            at += kept + added;
            next += Integer.BYTES + added;
        }
        System.arraycopy(base, old, row, at, rowTo - at);
    }
}
