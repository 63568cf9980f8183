package dev.shardlog.log;

import dev.shardlog.runtime.Failure;

/**
 * Positions that a shard's log skips, because they may have been given to writes that are lost. A loss that an operator has
 * accepted leaves one, and so do expired writes that a rebuild finds missing. It lies between the end of one segment and the start of the next,
 * or is a {@link Hole} in one.
 *
 * @param to the position at which the log goes on
 */
public record Gap(long from, long to) {
    /** Skipped for each recovery. No shard gives so many positions, even with all its gaps for lost brokers. */
    public static final long AFTER_RECOVERY = 1L << 40;

    /**
     * Skipped for each promotion of a mirror. The old cluster may have gone through 15 recoveries that its mirror never saw. And after
     * all the timelines that a cluster can have, a position still fits in a double.
     */
    public static final long AFTER_PROMOTION = 16 * AFTER_RECOVERY;

    /** Skipped when two brokers of an open segment are lost, or the log gets a {@link Hole} while it runs. No segment holds so many positions. */
    public static final long AFTER_LOST_BROKERS = 1L << 32;

    /** What a reader is told who asks for one of its positions. */
    public Failure failure(int shard) {
        return new Failure(
                Failure.Kind.GONE,
                "shard " + shard + " skips positions " + from + "-" + (to - 1)
                        + ", whose writes are gone; its log goes on at position " + to);
    }

    public boolean contains(long position) {
        return from <= position && position < to;
    }
}
