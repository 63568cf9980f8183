package dev.shardlog.writer.cuts;

import dev.shardlog.loglet.Erasure;
import java.time.Duration;

/** The age at which a segment is due to end. It must also have reached {@link #heldBackMillis}. */
final class RollAge {
    private static final Duration LONGEST = Duration.ofHours(1);

    /** Shards roll up to a quarter early, by group. All at once would delay writes; one by one would cost many commits. */
    private static final int GROUPS = 7;

    private static final int HELD_BACK_DIVISOR = 8;

    private RollAge() {}

    /** For one without writes, if it has to end at all. */
    static Duration idle(int shard, long retentionMillis) {
        return Duration.ofMillis(staggered(
                shard, Erasure.period(Duration.ofMillis(retentionMillis)).toMillis()));
    }

    /** For one with writes. */
    static long usualMillis(int shard, long retentionMillis, Duration least) {
        return staggered(shard, Math.clamp(retentionMillis / 2, least.toMillis(), LONGEST.toMillis()));
    }

    /**
     * While a consumer holds cleanup back, a segment lasts a part of that time, so the chain grows with its logarithm.
     *
     * @param leavesBrokers whether the segment moves to the bucket once it has ended. Brokers are sized for that, whoever lags
     */
    static long heldBackMillis(int shard, long overdueMillis, boolean leavesBrokers) {
        return Math.min(
                overdueMillis / HELD_BACK_DIVISOR,
                leavesBrokers ? staggered(shard, LONGEST.toMillis()) : Long.MAX_VALUE);
    }

    private static long staggered(int shard, long millis) {
        return millis - millis * (shard % GROUPS) / (4 * GROUPS);
    }
}
