package dev.shardlog.client.api;

import java.time.Duration;

/**
 * Dollars for thirty days at steady rates, without machines. The prices are AWS's list prices in us-east-1, and are
 * stated only here and in docs/operating/bill.md.
 */
public record Bill(double transfer, double requests, double storage) {
    public static final Bill NONE = new Bill(0, 0, 0);

    private static final double MONTH_S = 30 * 86_400;
    private static final double GIB = 1 << 30;

    /** A cent on the way out of a zone, and one on the way in. */
    private static final double PER_GIB_CROSSED = 0.02;

    private static final double PER_PUT = 0.005e-3;
    private static final double PER_GET = 0.0004e-3;
    private static final double PER_GIB_IN_A_BUCKET = 0.023;
    private static final double PER_GIB_ON_A_DISK = 0.08;
    public static final int COPIES_ON_BROKERS = 3;

    /** What blocks take for each byte of documents and names. */
    public static final double STORED_PER_BYTE = 1.15;

    /** A listing counts as a put. */
    public static Bill ofTraffic(double crossedBytesPerS, double putsPerS, double getsPerS) {
        return new Bill(
                MONTH_S * crossedBytesPerS / GIB * PER_GIB_CROSSED,
                MONTH_S * (putsPerS * PER_PUT + getsPerS * PER_GET),
                0);
    }

    /** The log that is kept for so long in each place, once it has filled. */
    public static Bill ofStorage(double writtenBytesPerS, Duration onBrokers, Duration inBucket) {
        double gibPerMs = writtenBytesPerS * STORED_PER_BYTE / 1e3 / GIB;
        return new Bill(
                0,
                0,
                gibPerMs
                        * ((double) onBrokers.toMillis() * COPIES_ON_BROKERS * PER_GIB_ON_A_DISK
                                + (double) inBucket.toMillis() * PER_GIB_IN_A_BUCKET));
    }

    public Bill plus(Bill other) {
        return new Bill(transfer + other.transfer, requests + other.requests, storage + other.storage);
    }

    /** In whole dollars. */
    public Bill rounded() {
        return new Bill(Math.rint(transfer), Math.rint(requests), Math.rint(storage));
    }

    public double total() {
        return transfer + requests + storage;
    }
}
