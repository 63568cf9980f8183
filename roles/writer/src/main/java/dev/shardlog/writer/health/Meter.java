package dev.shardlog.writer.health;

import dev.shardlog.cluster.Evidence;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.runtime.WaitHistogram;
import dev.shardlog.writer.Writer;
import dev.shardlog.writer.intake.Intake;
import java.time.Duration;
import java.util.Arrays;

/** Measures the {@link Traffic} of one backend. Recording is a few additions, with no clock and no allocation. */
public final class Meter {
    /** What writes met, and the part of it that the backend can have caused. */
    record Period(Traffic all, Evidence.Writes blamed) {}

    /** Samples miss up to a tick at each end of a wait. */
    private static final long UNSEEN_MICROS = 2 * Writer.TICK.toNanos() / 1000;

    /** Nearly half of the wait after which {@link Intake} refuses a write. */
    private static final long LONG_HOLD_MICROS = 800_000;

    private final WaitHistogram waits = new WaitHistogram();
    private long writes;
    private long bytes;
    private long refused;
    private long delayed;
    private long overloaded;
    /** The longest that the backend has kept a shard waiting, in this period and in those before that a write's wait can span. */
    private final long[] heldMicros = new long[3];

    /** Counts what the log has released, so that a resend is not counted again. */
    public void logged(long count, int size) {
        writes += count;
        bytes += size;
    }

    /** A write that waited too long counts among the waits too, so that refusing it cannot improve the p99. */
    public void record(Verdict verdict, int count, int bucket) {
        if (verdict == Verdict.LOGGED) {
            waits.add(bucket, count);
        } else if (verdict == Verdict.DELAYED) {
            refused += count;
            delayed += count;
            waits.add(bucket, count);
        } else if (verdict == Verdict.OVERLOADED || verdict == Verdict.TOO_MANY_KEYS) {
            refused += count;
            overloaded += verdict == Verdict.OVERLOADED ? count : 0;
        }
    }

    /** Notes for how long the backend has kept one shard waiting. Call it once a tick. */
    void held(Duration wait) {
        heldMicros[0] = Math.max(heldMicros[0], wait.toNanos() / 1000);
    }

    /** Ends a period that really lasted {@code periodNs}, and scales its counts to the nominal length. */
    Period take(long periodNs, boolean distrusted) {
        double scale = (double) Traffic.PERIOD.toNanos() / (double) periodNs;
        Traffic traffic = new Traffic(
                scaled(writes, scale),
                scaled(bytes, scale),
                scaled(refused, scale),
                waits.quantileMicros(0.5),
                waits.quantileMicros(0.99),
                distrusted ? 1 : 0);
        long longestHeldMicros = Arrays.stream(heldMicros).max().orElse(0);
        // A write may wait for the block before its own too. Whatever it waits beyond that, it spends in the writer.
        long explainedMicros = 2 * (longestHeldMicros + UNSEEN_MICROS);
        Evidence.Writes blamed = new Evidence.Writes(
                traffic.writes(),
                scaled(overloaded, scale),
                longestHeldMicros >= LONG_HOLD_MICROS ? scaled(delayed, scale) : 0,
                Math.min(traffic.p99Micros(), explainedMicros),
                longestHeldMicros);
        System.arraycopy(heldMicros, 0, heldMicros, 1, heldMicros.length - 1);
        heldMicros[0] = 0;
        waits.clear();
        writes = 0;
        bytes = 0;
        refused = 0;
        delayed = 0;
        overloaded = 0;
        return new Period(traffic, blamed);
    }

    private static long scaled(long count, double scale) {
        return (long) Math.ceil((double) count * scale);
    }
}
