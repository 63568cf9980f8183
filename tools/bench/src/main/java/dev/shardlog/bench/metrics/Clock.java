package dev.shardlog.bench.metrics;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A run's time, in seconds after the preload. Until it is started, all times are far below 0. */
public final class Clock {
    private static final long UNSTARTED_NS = Duration.ofDays(1).toNanos();

    private volatile long zeroNs = System.nanoTime() + UNSTARTED_NS;
    private volatile long zeroWallMs;

    public void startAt(long wallMs) {
        zeroWallMs = wallMs;
        zeroNs = System.nanoTime() + (wallMs - System.currentTimeMillis()) * 1_000_000;
    }

    public double nowS() {
        return (System.nanoTime() - zeroNs) / 1e9;
    }

    public double ofWallMicros(long micros) {
        return micros / 1e6 - zeroWallMs / 1e3;
    }

    public void sleepUntil(double timeS) throws InterruptedException {
        for (double leftS = timeS - nowS(); leftS > 0; leftS = timeS - nowS()) {
            LockSupport.parkNanos((long) (Math.min(leftS, 0.1) * 1e9));
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }

    /** Polls until the condition holds or {@code limitS} more seconds have passed, and returns whether it held. */
    public boolean await(double limitS, double everyS, BooleanSupplier condition) throws InterruptedException {
        double deadlineS = nowS() + limitS;
        while (!condition.getAsBoolean()) {
            if (nowS() >= deadlineS) {
                return false;
            }
            sleepUntil(Math.min(deadlineS, nowS() + everyS));
        }
        return true;
    }
}
