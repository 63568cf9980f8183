package dev.shardlog.loglet;

import java.time.Duration;

/**
 * How long deleted data may stay in a file that also holds living data, before that file is written again without it.
 * Brokers, the object log, indexers and snapshots each take this time, and together they keep the manual's bound on deleted data.
 */
public final class Erasure {
    private static final Duration SHORTEST = Duration.ofMinutes(1);
    private static final int PERIODS_IN_RETENTION = 4;

    /** Half an hour for each gigabyte. */
    private static final long BYTES_PER_MILLI = 556;

    /** The manual allows 15 minutes beyond twice the retention. The rest of them is for deleting. */
    private static final Duration SLACK = Duration.ofMinutes(10);

    private Erasure() {}

    /** No log data should be kept for this long after it was written, unless cleanup is held back. */
    public static Duration deadline(Duration retention) {
        return retention.multipliedBy(2).plus(SLACK);
    }

    /** For how long a reader may keep an index's replaced files. They may hold what was deleted over a period before it began. */
    public static Duration viewLife(Duration retention) {
        return deadline(retention).minus(retention.dividedBy(2));
    }

    /** The same, from the last time that the reader used them. */
    public static Duration unusedViewLife(Duration retention) {
        return Duration.ofMillis(Math.max(
                2 * SHORTEST.toMillis(), viewLife(retention).minus(SLACK).toMillis()));
    }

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
