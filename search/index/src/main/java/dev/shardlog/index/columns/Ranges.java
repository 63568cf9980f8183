package dev.shardlog.index.columns;

import java.util.Arrays;
import java.util.stream.LongStream;

/** Some ranges of a column's values, with both ends included. They rise, and do not overlap. */
public record Ranges(long[] froms, long[] tos) {
    public static Ranges between(long from, long to) {
        return from > to ? of(new long[0]) : new Ranges(new long[] {from}, new long[] {to});
    }

    public static Ranges of(long[] values) {
        long[] sorted = values.length < 2
                ? values
                : Arrays.stream(values).sorted().distinct().toArray();
        return new Ranges(sorted, sorted);
    }

    /** The others must all lie above these. */
    public Ranges and(Ranges higher) {
        return new Ranges(joined(froms, higher.froms), joined(tos, higher.tos));
    }

    private static long[] joined(long[] first, long[] second) {
        return LongStream.concat(Arrays.stream(first), Arrays.stream(second)).toArray();
    }

    public boolean isEmpty() {
        return froms.length == 0;
    }

    /** The first range that does not end below a value. */
    private int placeOf(long value) {
        int place = Arrays.binarySearch(tos, value);
        return place < 0 ? ~place : place;
    }

    public boolean overlaps(long least, long greatest) {
        int place = placeOf(least);
        return place < froms.length && froms[place] <= greatest;
    }

    public boolean covers(long least, long greatest) {
        int place = placeOf(greatest);
        return place < froms.length && froms[place] <= least;
    }

    /** 1 if a value is outside a range, and otherwise 0. It has no branch, which would be mispredicted. */
    static long beyond(long value, long from, long to) {
        long past = value - from;
        long width = to - from;
        return ((~width & past) | (~(width ^ past) & (width - past))) >>> 63;
    }

    /** Appends the documents that have a value in some range to a list, and returns its new size. */
    public int select(Entries entries, int[] into, int size) {
        int[] docs = entries.docs;
        long[] values = entries.values;
        int kept = 0;
        if (froms.length == 1) {
            long from = froms[0];
            long to = tos[0];
            for (int i = 0, all = entries.size; i < all; i++) {
                docs[kept] = docs[i];
                kept += 1 - (int) beyond(values[i], from, to);
            }
        } else {
            for (int i = 0; i < entries.size; i++) {
                docs[kept] = docs[i];
                kept += covers(values[i], values[i]) ? 1 : 0;
            }
        }

        int end = size;
        for (int i = 0, last = -1; i < kept; last = docs[i++]) {
            if (docs[i] != last) {
                into[end++] = docs[i];
            }
        }
        return end;
    }
}
