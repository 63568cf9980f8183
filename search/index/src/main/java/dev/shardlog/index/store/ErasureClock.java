package dev.shardlog.index.store;

/**
 * Says when a segment has to be written again for the sake of what has been deleted or overwritten in it.
 *
 * @param nowMillis the cluster's elapsed time
 * @param periodMillis for how long a segment is left alone
 */
public record ErasureClock(long nowMillis, long periodMillis) {
    /** That of a store which is not kept. */
    static final ErasureClock STOPPED = new ErasureClock(0, Long.MAX_VALUE);

    /** A recovery can set the elapsed time back. */
    public boolean hasPassedSince(long millis) {
        return Math.abs(nowMillis - millis) >= periodMillis;
    }

    /** The same clock, with a part of its period. */
    ErasureClock dividedBy(int parts) {
        return new ErasureClock(nowMillis, periodMillis / parts);
    }
}
