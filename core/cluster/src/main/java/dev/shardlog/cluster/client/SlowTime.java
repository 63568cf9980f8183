package dev.shardlog.cluster.client;

import dev.shardlog.runtime.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * A time that goes on at half speed from the last that the clock's sources would have given a write. It is behind the cluster's
 * time, unless that has stepped back. Sources take it from each other too, so all nodes share it, and the median outvotes a wrong one.
 */
final class SlowTime {
    private static final int NANOS_FOR_A_SLOW_MICRO = 2000;

    private final Loop loop;

    /** This time less half the monotonic clock's. */
    private volatile long offsetMicros = Long.MIN_VALUE / 2;

    SlowTime(Loop loop) {
        this.loop = loop;
    }

    long nowMicros() {
        return offsetMicros + loop.nowNs() / NANOS_FOR_A_SLOW_MICRO;
    }

    /** One reading of each source. */
    final class Readings {
        private final List<Long> lowest = new ArrayList<>();
        private final List<Long> highest = new ArrayList<>();

        /** Takes a source's time that was read between then and now. */
        void note(long micros, long askedNs) {
            lowest.add(micros - loop.nowNs() / NANOS_FOR_A_SLOW_MICRO - 1);
            highest.add(micros - askedNs / NANOS_FOR_A_SLOW_MICRO + 1);
        }

        /** Moves the time only to keep within the bounds of their median. */
        void adopt() {
            if (lowest.size() >= ClusterClock.QUORUM) {
                offsetMicros =
                        Math.clamp(offsetMicros, ClusterClock.lowerMedian(lowest), ClusterClock.lowerMedian(highest));
            }
        }
    }
}
