package dev.shardlog.objectlog;

/**
 * Decides how much to send twice.
 *
 * <p>A store's latency is mostly luck, so putting each object twice, half as often, is quicker for the same number of
 * requests. That stops paying when the store answers faster than objects leave, and does harm when the store is slow
 * because it is busy. Carrying overdue blocks again is paid for by blocks that were confirmed, so in a brownout it adds
 * at most {@link ObjectTuning#carryRatio}, and in an outage nothing.
 */
final class Hedging {
    /** About how many recent puts the average covers. */
    private static final int MEMORY = 16;

    private final ObjectTuning tuning;
    private long typicalPutNs;
    private long carryCreditBytes;

    Hedging(ObjectTuning tuning) {
        this.tuning = tuning;
        this.typicalPutNs = tuning.brownout().toNanos() / 2;
        earn(tuning.objectBytes());
    }

    boolean putsTwice() {
        return typicalPutNs > tuning.minFlushGap().toNanos()
                && typicalPutNs < tuning.brownout().toNanos();
    }

    /** One put that hangs is bad luck, so it counts for no more than a slow one. */
    void putTook(long durationNs) {
        typicalPutNs += (Math.min(durationNs, 3 * tuning.brownout().toNanos()) - typicalPutNs) / MEMORY;
    }

    void earn(int confirmedBytes) {
        carryCreditBytes =
                Math.min(tuning.objectBytes(), carryCreditBytes + (long) (confirmedBytes * tuning.carryRatio()));
    }

    boolean spend(int carriedBytes) {
        boolean affordable = carriedBytes <= carryCreditBytes;
        carryCreditBytes -= affordable ? carriedBytes : 0;
        return affordable;
    }
}
