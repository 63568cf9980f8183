package dev.shardlog.objectlog.upload;

import dev.shardlog.objectlog.service.ObjectTuning;
import java.time.Duration;

/**
 * Decides how much to send twice.
 *
 * <p>A store's latency is mostly luck, so putting each object twice, half as often, is quicker for the same number of
 * requests. Letting each batch ride in the next object too gives it two more chances, and costs only bandwidth. Under
 * a heavy load that makes objects too slow, so each is put three times instead. All that
 * stops paying when the store answers faster than objects leave, and does harm when the store is slow because it is busy.
 * Carrying overdue blocks again is paid for by blocks that were confirmed, so in a brownout it adds at most
 * {@link ObjectTuning#carryRatio}, and in an outage nothing.
 */
final class Hedging {
    /** About how many recent puts the average covers. */
    private static final int MEMORY = 16;

    /** About how long new bytes count toward the load. */
    private static final double LOAD_MEMORY_S = 0.25;

    private final ObjectTuning tuning;
    private long typicalPutNs;
    private long carryCreditBytes;
    private double recentBytes;
    private long recentAtNs;

    Hedging(ObjectTuning tuning, long nowNs) {
        this.tuning = tuning;
        this.recentAtNs = nowNs;
        this.typicalPutNs = tuning.brownout().toNanos() / 2;
        earn(tuning.objectBytes());
    }

    /** How often to put the next object. */
    int puts(boolean isThrifty) {
        if (!pays()) {
            return 1;
        }
        return isTooHeavyToRide() && !isThrifty ? 3 : 2;
    }

    private boolean pays() {
        return typicalPutNs > ObjectTuning.LONE_PUT_GAP.toNanos()
                && typicalPutNs < tuning.brownout().toNanos();
    }

    /** Notes bytes that leave for the first time. */
    void sentNew(long bytes, long nowNs) {
        recentBytes = storedBytesPerS(nowNs) * LOAD_MEMORY_S + bytes;
        recentAtNs = nowNs;
    }

    boolean ridesTwice() {
        return pays() && !isTooHeavyToRide();
    }

    private boolean isTooHeavyToRide() {
        return storedBytesPerS(recentAtNs) > (double) tuning.rideBytesPerSecond();
    }

    double storedBytesPerS(long nowNs) {
        return recentBytes * Math.exp((recentAtNs - nowNs) / 1e9 / LOAD_MEMORY_S) / LOAD_MEMORY_S;
    }

    /** A large batch that is carried makes its next object late too, which is then carried in turn. So it waits longer for that. */
    Duration carryAfter() {
        return tuning.carryAfter().multipliedBy(isTooHeavyToRide() ? 2 : 1);
    }

    /** One put that hangs is bad luck, so it counts for no more than a slow one. */
    void putTook(long durationNs) {
        typicalPutNs += (Math.min(durationNs, 3 * tuning.brownout().toNanos()) - typicalPutNs) / MEMORY;
    }

    void earn(int confirmedBytes) {
        carryCreditBytes =
                Math.min(tuning.objectBytes(), carryCreditBytes + (long) (confirmedBytes * tuning.carryRatio()));
    }

    /**
     * When every put is slow, early copies would use up the credit, and leave none for the unlucky batch that makes a writer
     * leave the store. So while the store is that slow, half of it is kept for batches that have waited long.
     */
    boolean spend(int carriedBytes, long waitedNs) {
        long brownoutNs = tuning.brownout().toNanos();
        long reserveBytes = typicalPutNs >= brownoutNs && waitedNs < brownoutNs * 3 / 2 ? tuning.objectBytes() / 2 : 0;
        boolean affordable = carriedBytes <= carryCreditBytes - reserveBytes;
        carryCreditBytes -= affordable ? carriedBytes : 0;
        return affordable;
    }
}
