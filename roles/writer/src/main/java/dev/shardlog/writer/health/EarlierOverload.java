package dev.shardlog.writer.health;

import dev.shardlog.cluster.Evidence;
import dev.shardlog.cluster.Traffic;
import java.util.ArrayDeque;

/**
 * Whether this writer's queues were full before the latest order, and still are. A rollback would then mend nothing, so their
 * waits and refusals are not held against the order's target, unless far fewer writes get through than before.
 * Trials cannot show this, since the source is idle by then.
 */
final class EarlierOverload {
    /** Clients back off, so a period with no refusal ends no overload. */
    private static final int PERIODS = 3;

    private static final int LEAST_REFUSED_PERCENT = 1;

    private final ArrayDeque<Traffic> periods = new ArrayDeque<>();
    private long order;
    /** The periods before the order, for as long as their overload lasts. */
    private Traffic before = Traffic.NONE;

    /** Takes the traffic of one period on all backends, and the version of the latest order at its end. */
    void add(Traffic period, long latestOrder) {
        if (latestOrder != order) {
            order = latestOrder;
            before = recent();
        }
        periods.addLast(period);
        if (periods.size() > PERIODS) {
            periods.removeFirst();
        }
        if (!isOverloaded(recent())) {
            before = Traffic.NONE;
        }
    }

    Evidence.Writes leftOutOf(Evidence.Writes writes) {
        return isOverloaded(before) && 2 * recent().writes() > before.writes()
                ? new Evidence.Writes(writes.logged(), 0, 0, 0, 0)
                : writes;
    }

    private Traffic recent() {
        return periods.stream().reduce(Traffic.NONE, Traffic::and);
    }

    private static boolean isOverloaded(Traffic traffic) {
        return 100 * traffic.refused() > LEAST_REFUSED_PERCENT * (traffic.writes() + traffic.refused());
    }
}
