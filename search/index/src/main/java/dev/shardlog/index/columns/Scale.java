package dev.shardlog.index.columns;

import java.util.Arrays;

/**
 * Cuts a column's values into {@value #GRADES} <b>grades</b>, which rise with them. A grade takes a quarter of a price's memory,
 * and decides nearly every comparison. The grades between the lowest and the highest are equally wide, and those two are open.
 *
 * @param base the leading bits of the values that grade 0 would have
 */
public record Scale(int shift, long base) {
    public static final int GRADES = 1 << 13;

    /** Stands for a document that has changed since the reader's view. */
    public static final int CHANGED = 0;

    /** Stands for a document with no value. */
    public static final int EMPTY = 1;

    public static final int LOWEST = 2;
    public static final int HIGHEST = GRADES - 1;

    /** With fewer, the distance from the base could overflow. */
    private static final int LEAST_SHIFT = 2;

    private static final int MOST_SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(GRADES);

    /** Bases are multiples of this, so that segments with like values share a scale. */
    private static final int STEP = GRADES / 8;

    /** Spreads a sample, less its outliers, over up to half the grades. It must not be empty. */
    static Scale fitting(long[] sample) {
        long[] sorted = Arrays.stream(sample).sorted().distinct().toArray();
        int outliers = sorted.length / 32;
        long low = sorted[outliers];
        long high = sorted[sorted.length - 1 - outliers];

        int shift = MOST_SHIFT;
        while (shift > LEAST_SHIFT && (high >> (shift - 1)) - (low >> (shift - 1)) < GRADES / 2) {
            shift--;
        }
        long base = ((low >> shift) - STEP) & -STEP;
        return new Scale(shift, Math.clamp(base, Long.MIN_VALUE >> shift, (Long.MAX_VALUE >> shift) - HIGHEST));
    }

    public int gradeOf(long value) {
        return Math.clamp((value >> shift) - base, LOWEST, HIGHEST);
    }

    /** For a grade above the lowest. */
    public long leastOf(int grade) {
        return (base + grade) << shift;
    }

    /** For a grade below the highest. */
    public long greatestOf(int grade) {
        return leastOf(grade + 1) - 1;
    }
}
