package dev.shardlog.index.matching;

import dev.shardlog.index.columns.Entries;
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
    Ranges and(Ranges higher) {
        return new Ranges(joined(froms, higher.froms), joined(tos, higher.tos));
    }

    private static long[] joined(long[] first, long[] second) {
        return LongStream.concat(Arrays.stream(first), Arrays.stream(second)).toArray();
    }

    boolean isEmpty() {
        return froms.length == 0;
    }

    /** The first range that does not end below a value. */
    private int placeOf(long value) {
        int place = Arrays.binarySearch(tos, value);
        return place < 0 ? ~place : place;
    }

    boolean overlaps(long least, long greatest) {
        int place = placeOf(least);
        return place < froms.length && froms[place] <= greatest;
    }

    boolean covers(long least, long greatest) {
        int place = placeOf(greatest);
        return place < froms.length && froms[place] <= least;
    }

    /** Appends the documents that have a value in some range to a list, and returns its new size. */
    public int select(Entries entries, int[] into, int size) {
        int[] docs = entries.docs;
        long[] values = entries.values;
        int kept = 0;
        if (froms.length == 1) {
            long from = froms[0];
            long width = tos[0] - from + Long.MIN_VALUE;
            for (int i = 0; i < entries.size; i++) {
                docs[kept] = docs[i];
                kept += values[i] - from + Long.MIN_VALUE <= width ? 1 : 0;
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
