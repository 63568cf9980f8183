package dev.shardlog.cluster;

import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * A bound on the {@linkplain Metadata#orderMicros time that orders writes}, so that it goes on after all logged writes once no node
 * remembers it. The bound is far ahead, so no write waits for it. See journal/bugs/loss-1040.md.
 *
 * @param startMicros where that time last started again. An earlier reading is from before that
 * @param ceilingMicros no write has a later one
 * @param dateMicros the cluster's time when this was recorded
 */
@Since(OrderCeiling.LEVEL)
public record OrderCeiling(long startMicros, long ceilingMicros, long dateMicros) {
    static final int LEVEL = 5;

    private static final String KEY = ValueKey.ORDER_CEILING.text();

    /** That time takes 60 days for this, and has room for a million of them. */
    private static final long SPAN_MICROS = TimeUnit.MICROSECONDS.convert(Duration.ofDays(30));

    private static final long LATEST_START_MICROS = Long.MAX_VALUE / 2;

    public static boolean isKeptIn(ClusterState state) {
        return state.format() >= LEVEL;
    }

    public static OrderCeiling of(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null ? new OrderCeiling(0, 0, 0) : Wire.decode(stored.bytes(), OrderCeiling.class);
    }

    /** Whether a reading is of the time since its last start. */
    public boolean isCurrent(long orderMicros) {
        return orderMicros >= startMicros;
    }

    /** The date's advance is added, since recovered metadata may lack a later start from this same ceiling. */
    public OrderCeiling restartedAt(long nowMicros) {
        long start = Math.min(ceilingMicros + Math.max(0, nowMicros - dateMicros), LATEST_START_MICROS);
        return new OrderCeiling(start, start + SPAN_MICROS, nowMicros);
    }

    public boolean isNear(long orderMicros) {
        return orderMicros > ceilingMicros - SPAN_MICROS / 2;
    }

    public OrderCeiling raisedAbove(long orderMicros, long nowMicros) {
        return new OrderCeiling(startMicros, orderMicros + SPAN_MICROS, nowMicros);
    }

    /** The command that records this, unless another has been recorded since {@code seen}. */
    public Command replacing(ClusterState seen) {
        return Command.Put.replacing(seen, KEY, Wire.encode(this, seen.format()));
    }
}
