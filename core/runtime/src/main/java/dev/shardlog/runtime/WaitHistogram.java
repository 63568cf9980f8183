package dev.shardlog.runtime;

import java.util.Arrays;

/** Counts waits, to within 6%. Recording is one addition, with no allocation. */
public final class WaitHistogram {
    /** A wait's bucket is the top of its float: the exponent and four more bits. */
    private static final int DROPPED_BITS = 19;

    private static final int FIRST = Float.floatToIntBits(1f) >>> DROPPED_BITS;
    private static final int BUCKETS = 32 * 16;

    private final long[] waits = new long[BUCKETS];

    public static int bucketOf(long waitMicros) {
        return Math.clamp((Float.floatToIntBits((float) waitMicros) >>> DROPPED_BITS) - FIRST, 0, BUCKETS - 1);
    }

    public void add(int bucket, int count) {
        waits[bucket] += count;
    }

    public long count() {
        return Arrays.stream(waits).sum();
    }

    /** The upper edge of its bucket; 0 if there were no waits. */
    public long quantileMicros(double fraction) {
        long rank = (long) Math.ceil((double) count() * fraction);
        int passed = 0;
        for (long seen = 0; seen < rank; passed++) {
            seen += waits[passed];
        }
        return rank == 0 ? 0 : (long) Float.intBitsToFloat((FIRST + passed) << DROPPED_BITS);
    }

    public void clear() {
        Arrays.fill(waits, 0);
    }
}
