package dev.shardlog.writer;

import dev.shardlog.cluster.Traffic;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.runtime.WaitHistogram;

/** Measures the {@link Traffic} of one backend. Recording is a few additions, with no clock and no allocation. */
final class Meter {
    private final WaitHistogram waits = new WaitHistogram();
    private long writes;
    private long bytes;
    private long refused;

    /** Counts what the log has released, so that a resend is not counted again. */
    void logged(long count, int size) {
        writes += count;
        bytes += size;
    }

    /** A write that waited too long counts among the waits too, so that refusing it cannot improve the p99. */
    void record(Verdict verdict, int count, int bucket) {
        if (verdict == Verdict.LOGGED) {
            waits.add(bucket, count);
        } else if (verdict == Verdict.DELAYED) {
            refused += count;
            waits.add(bucket, count);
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
                waits.quantileMicros(0.5),
                waits.quantileMicros(0.99),
                distrusted ? 1 : 0);
        waits.clear();
        writes = 0;
        bytes = 0;
        refused = 0;
        return traffic;
    }

    private static long scaled(long count, double scale) {
        return (long) Math.ceil((double) count * scale);
    }
}
