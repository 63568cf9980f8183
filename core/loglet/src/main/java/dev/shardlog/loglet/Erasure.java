package dev.shardlog.loglet;

import java.time.Duration;

/**
 * How long deleted data may stay in a file that also holds living data, before that file is written again without it.
 * Brokers, indexers and snapshots each take this time, and together they keep the manual's bound on deleted data.
 */
public final class Erasure {
    private static final Duration SHORTEST = Duration.ofMinutes(1);
    private static final int PERIODS_IN_RETENTION = 4;

    /** Half an hour for each gigabyte. */
    private static final long BYTES_PER_MILLI = 556;

    private Erasure() {}

    /** The problem that any holder of deleted data reports in health, for as long as it has failed to let go in its time. */
    public static String overdueIn(String holder) {
        return "deleted data is overdue for erasure in " + holder;
    }

    public static Duration period(Duration retention) {
        return period(retention, 0);
    }

    /** For data that may all have to be written again in each period. A longer one keeps that a small load. */
    public static Duration period(Duration retention, long bytes) {
        return Duration.ofMillis(Math.max(
                Math.max(SHORTEST.toMillis(), retention.toMillis() / PERIODS_IN_RETENTION), bytes / BYTES_PER_MILLI));
    }
}
