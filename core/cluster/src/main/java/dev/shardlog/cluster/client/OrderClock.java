package dev.shardlog.cluster.client;

import dev.shardlog.runtime.Loop;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The time that orders writes across shards. It is no date: it goes on from the latest that any node has shown, by the monotonic
 * clock, so no step of a wall clock moves it, and a jump forward does no harm. Any thread may call.
 *
 * <p>After all nodes have stopped it starts again from the {@link dev.shardlog.cluster.OrderCeiling}. Below that record's level it starts
 * from the date, or from the logs if they are ahead. It runs at half speed so that they seldom are.
 */
final class OrderClock {
    static final long UNSET = Long.MIN_VALUE;

    private static final int NANOS_FOR_A_TICK = 2000;

    private final Loop loop;

    /** This time less half the monotonic clock's. */
    private final AtomicLong offsetMicros = new AtomicLong(UNSET);

    OrderClock(Loop loop) {
        this.loop = loop;
    }

    long nowMicros() {
        long offset = offsetMicros.get();
        return offset == UNSET ? UNSET : offset + loop.nowNs() / NANOS_FOR_A_TICK;
    }

    /** Takes a time that some node has had. The tick that is given up keeps two nodes' rounding from driving each other on. */
    void hear(long micros) {
        if (micros != UNSET) {
            raiseTo(micros - 1);
        }
    }

    void raiseTo(long micros) {
        offsetMicros.accumulateAndGet(micros - loop.nowNs() / NANOS_FOR_A_TICK, Math::max);
    }
}
