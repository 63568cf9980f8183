package dev.shardlog.writer;

import dev.shardlog.cluster.Traffic;
import dev.shardlog.protocol.Append.Verdict;
import java.util.Arrays;

/** Measures the {@link Traffic} of one backend. Recording is a few additions, with no clock and no allocation. */
final class Meter {
    /** A wait's bucket is the top of its float: the exponent and four more bits, so buckets are at most 6% wide. */
    private static final int DROPPED_BITS = 19;

    private static final int FIRST = Float.floatToIntBits(1f) >>> DROPPED_BITS;
    private static final int BUCKETS = 32 * 16;

    private final long[] waits = new long[BUCKETS];
    private long writes;
    private long bytes;
    private long refused;

    static int bucketOf(long waitMicros) {
        return Math.clamp((Float.floatToIntBits((float) waitMicros) >>> DROPPED_BITS) - FIRST, 0, BUCKETS - 1);
    }

    /** Counts what the log has released, so that a resend is not counted again. */
    void logged(long count, int size) {
        writes += count;
        bytes += size;
    }

    /** A write that waited too long counts among the waits too, so that refusing it cannot improve the p99. */
    void record(Verdict verdict, int count, int bucket) {
        if (verdict == Verdict.LOGGED) {
            waits[bucket] += count;
        } else if (verdict == Verdict.DELAYED) {
            refused += count;
            waits[bucket] += count;
        } else if (verdict == Verdict.OVERLOADED || verdict == Verdict.TOO_MANY_KEYS) {
            refused += count;
        }
    }

    /** Ends a period that really lasted {@code periodNs}, and scales its counts to the nominal length. */
    Traffic take(long periodNs, boolean distrusted) {
        double scale = (double) Traffic.PERIOD.toNanos() / (double) periodNs;
        Traffic traffic = new Traffic(
                scaled(writes, scale),
                scaled(bytes, scale),
                scaled(refused, scale),
                quantileMicros(0.5),
                quantileMicros(0.99),
                distrusted ? 1 : 0);
        Arrays.fill(waits, 0);
        writes = 0;
        bytes = 0;
        refused = 0;
        return traffic;
    }

    private static long scaled(long count, double scale) {
        return (long) Math.ceil((double) count * scale);
    }

    /** The upper edge of its bucket; 0 if there were no waits. */
    private long quantileMicros(double fraction) {
        long rank = scaled(Arrays.stream(waits).sum(), fraction);
        int passed = 0;
        for (long seen = 0; seen < rank; passed++) {
            seen += waits[passed];
        }
        return rank == 0 ? 0 : (long) Float.intBitsToFloat((FIRST + passed) << DROPPED_BITS);
    }
}
