package dev.shardlog.host;

import java.util.function.LongSupplier;

/** Keeps compression under a third of a loop's time. Frames beyond it go plain, so a flood costs money and not waits. */
final class CompressionBudget {
    static final long BYTES_PER_S = 64_000_000;
    static final long BURST_BYTES = 4 << 20;

    private final Zone zone;
    private final LongSupplier clockNs;
    private double creditBytes = BURST_BYTES;
    private long creditedAtNs;

    CompressionBudget(Zone zone, LongSupplier clockNs) {
        this.zone = zone;
        this.clockNs = clockNs;
        this.creditedAtNs = clockNs.getAsLong();
    }

    boolean spend(int bytes) {
        long nowNs = clockNs.getAsLong();
        creditBytes = Math.min(BURST_BYTES, creditBytes + (nowNs - creditedAtNs) / 1e9 * BYTES_PER_S);
        creditedAtNs = nowNs;
        boolean affordable = zone.compresses() && bytes <= creditBytes;
        creditBytes -= affordable ? bytes : 0;
        return affordable;
    }
}
