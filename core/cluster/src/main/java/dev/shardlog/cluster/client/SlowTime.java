package dev.shardlog.cluster.client;

import dev.shardlog.runtime.Loop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A time that goes on at half speed from where the cluster's time was before it stepped back. Nodes see a step at different
 * moments, so they pass this time on, and each keeps the latest. It is taken as of its arrival, so passing it on never advances it.
 */
final class SlowTime {
    private static final int NANOS_FOR_A_SLOW_MICRO = 2000;

    /** Readings of the cluster's time waver by less, and that is not worth passing on. */
    private static final long SHARED_LEAD_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final Loop loop;

    /** This time less half the monotonic clock's. */
    private volatile long offsetMicros = Long.MIN_VALUE / 2;

    SlowTime(Loop loop) {
        this.loop = loop;
    }

    long nowMicros() {
        return offsetMicros + loop.nowNs() / NANOS_FOR_A_SLOW_MICRO;
    }

    void raiseTo(@Nullable Long micros) {
        if (micros != null) {
            offsetMicros = Math.max(offsetMicros, micros - loop.nowNs() / NANOS_FOR_A_SLOW_MICRO);
        }
    }

    @Nullable
    Long ifAheadOf(long clusterMicros) {
        long micros = nowMicros();
        return micros - clusterMicros > SHARED_LEAD_MICROS ? micros : null;
    }
}
