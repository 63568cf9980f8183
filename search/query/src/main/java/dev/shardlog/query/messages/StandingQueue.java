package dev.shardlog.query.messages;

import dev.shardlog.runtime.Loop;
import java.time.Duration;

/**
 * Tells an overload from a burst, as CoDel does: a burst's queue drains, and an overload's stands. Refusing keeps the queue
 * short, so an overload is over only when it has been short for a while.
 */
public final class StandingQueue {
    /** The wait that a backlog of 1 stands for, unless the work itself is slow. */
    public static final Duration HEALTHY_WAIT = Duration.ofMillis(50);

    private static final Duration BEGINS_AFTER = Duration.ofMillis(500);
    private static final Duration ENDS_AFTER = Duration.ofSeconds(1);

    /** A backlog that is an overload however young it is. */
    private static final double GREAT = 10;

    private final Loop loop;
    private boolean wasLong;
    private long sinceNs;
    private boolean standing;

    public StandingQueue(Loop loop) {
        this.loop = loop;
    }

    /** Call it whenever the backlog changes. */
    public Load update(double backlog) {
        if (loop.hasBeenAwake(sinceNs, wasLong ? BEGINS_AFTER : ENDS_AFTER)) {
            standing = wasLong;
        }
        if (wasLong != backlog > 1) {
            wasLong = !wasLong;
            sinceNs = loop.awakeNs();
        }
        standing |= backlog > GREAT;
        return new Load((float) backlog, standing, false);
    }
}
