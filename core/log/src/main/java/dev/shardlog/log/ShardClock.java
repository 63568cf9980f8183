package dev.shardlog.log;

import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The time of one shard's timestamps, which never falls. It is the cluster's time, unless the last timestamp lies ahead
 * of that. Then it runs at half speed until the cluster's time has caught up. Were it to stand still instead, nothing
 * that ages by timestamps would expire meanwhile, and a shard that an earlier release dated a year ahead would fill up.
 *
 * <p>Where it advances faster than the monotonic clock, the difference is <em>skipped</em>: it ages nothing. So is the time
 * of an {@linkplain #outageBeginsIn outage}, and that between two owners, since the later cannot tell it from a wrong date. That
 * begins with the earlier owner's last batch, or at the end of the {@link IdleTime} that it has recorded.
 */
public final class ShardClock {
    static final long NEVER = Long.MIN_VALUE;

    private static final long DELETION_MICROS = TimeUnit.MICROSECONDS.convert(Limits.DELETION_MEMORY);
    private static final int NANOS_FOR_A_SLOW_MICRO = 2000;

    /** Readings of the cluster's time waver. Idempotency keys are kept ten times this much past their promise. */
    private static final long TOLERATED_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final Loop loop;
    private final LogOwner owner;
    private long lastMicros;
    private long lastNs;
    private long skippedMicros;

    /** What it has lately gained on the monotonic clock, and not skipped. */
    private long gainedMicros;

    private long untilOutageMicros = Long.MAX_VALUE;

    private Now lastStamp = new Now(0, 0, 0);

    /** A running time at or after the last deletion. */
    private long deletedMicros = NEVER;

    ShardClock(Loop loop, LogOwner owner, long lastMicros, long skippedMicros) {
        this.skippedMicros = skippedMicros;
        this.loop = loop;
        this.owner = owner;
        this.lastMicros = lastMicros;
        this.lastNs = loop.nowNs();
    }

    /** Goes on from an earlier owner's last batch, after which the shard has run for {@code idleMicros}. Returns this clock. */
    ShardClock after(Now stamp, long idleMicros, long lastDeletedMicros) {
        lastStamp = stamp;
        lastMicros = Math.max(lastMicros, stamp.shardMicros() + idleMicros);
        deletedMicros = lastDeletedMicros;
        return this;
    }

    void logged(Entry entry, Now stamp) {
        lastStamp = stamp;
        if (entry.deletes()) {
            deletedMicros = stamp.runningMicros();
        }
    }

    /** The running time since the last batch, which must be released and end at this position. */
    public IdleTime idleTimeAt(long position) {
        long runningMicros = now().runningMicros();
        return new IdleTime(
                position,
                lastStamp.shardMicros(),
                runningMicros - lastStamp.runningMicros(),
                remembersDeletion() ? 0 : runningMicros);
    }

    /** Whether replicas may have the note of a deletion after the last batch. Writes sweep those that have expired only so often. */
    public boolean mayHaveNotedDeletion() {
        return remembersDeletionAfter(-DELETION_MICROS);
    }

    /** Whether a deletion may still have been remembered when the clock was last read. */
    public boolean remembersDeletion() {
        return lastMicros - skippedMicros < deletedMicros + DELETION_MICROS;
    }

    /** Whether a write that came this long after the last batch could still find a deletion remembered. */
    public boolean remembersDeletionAfter(long idleMicros) {
        return lastStamp.runningMicros() + idleMicros < deletedMicros + DELETION_MICROS;
    }

    /** By how much it is ahead of the cluster's time. */
    public long aheadMicros() {
        return Math.max(0, lastMicros + (loop.nowNs() - lastNs) / NANOS_FOR_A_SLOW_MICRO - owner.nowMicros());
    }

    /** Skips all time that lies further ahead than this, until the next call. */
    public void outageBeginsIn(Duration period) {
        var _ = now();
        untilOutageMicros = Math.max(0, TimeUnit.MICROSECONDS.convert(period));
    }

    Now now() {
        long runningBefore = lastMicros - skippedMicros;
        long cluster = owner.nowMicros();
        long slowMicros = (loop.nowNs() - lastNs) / NANOS_FOR_A_SLOW_MICRO;
        lastNs += slowMicros * NANOS_FOR_A_SLOW_MICRO;
        long stepMicros = Math.max(cluster - lastMicros, slowMicros);
        lastMicros += stepMicros;
        gainedMicros = Math.max(0, gainedMicros + stepMicros - slowMicros * NANOS_FOR_A_SLOW_MICRO / 1000);
        if (gainedMicros > TOLERATED_MICROS) {
            long skipMicros = Math.min(gainedMicros, stepMicros);
            skippedMicros += skipMicros;
            gainedMicros -= skipMicros;
        }
        long agedMicros = Math.min(lastMicros - skippedMicros - runningBefore, untilOutageMicros);
        untilOutageMicros -= agedMicros;
        skippedMicros = lastMicros - runningBefore - agedMicros;
        return new Now(cluster, lastMicros, skippedMicros);
    }
}
