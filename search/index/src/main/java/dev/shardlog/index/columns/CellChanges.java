package dev.shardlog.index.columns;

import java.util.Arrays;

/**
 * The values that one column has been given since the last view, in one array, in the order of their coming.
 *
 * <pre>
 * change    | document: 32 | count: 32 | each value: 64 |
 * </pre>
 */
final class CellChanges {
    private static final long[] NONE = {};
    private static final int LEAST_ROOM = 16;

    private long[] log = NONE;
    private int size;
    private int count;

    boolean isEmpty() {
        return count == 0;
    }

    void add(int doc, long[] values) {
        if (size + 1 + values.length > log.length) {
            log = Arrays.copyOf(log, Math.max(LEAST_ROOM, 2 * (size + 1 + values.length)));
        }
        log[size++] = ((long) doc << Integer.SIZE) | values.length;
        for (long value : values) {
            log[size++] = value;
        }
        count++;
    }

    /** Some rising documents, and the values of each. */
    record Latest(int[] docs, long[][] values) {}

    /** Removes them all, and returns the last of each document. */
    Latest take() {
        long[] order = new long[count];
        for (int i = 0, at = 0; i < count; i++, at += 1 + (int) log[at]) {
            order[i] = (log[at] & (-1L << Integer.SIZE)) | at;
        }
        Arrays.sort(order);
        int[] docs = new int[count];
        long[][] values = new long[count][];
        int found = 0;
        for (int i = 0; i < count; i++) {
            int doc = (int) (order[i] >>> Integer.SIZE);
            if (i + 1 == count || order[i + 1] >>> Integer.SIZE != doc) {
                int at = (int) order[i];
                docs[found] = doc;
                values[found++] = Arrays.copyOfRange(log, at + 1, at + 1 + (int) log[at]);
            }
        }
        Latest latest = found == count
                ? new Latest(docs, values)
                : new Latest(Arrays.copyOf(docs, found), Arrays.copyOf(values, found));
        log = NONE;
        size = 0;
        count = 0;
        return latest;
    }
}
