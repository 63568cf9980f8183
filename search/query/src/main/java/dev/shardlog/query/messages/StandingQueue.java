package dev.shardlog.query.messages;

import dev.shardlog.runtime.Loop;
import java.time.Duration;

/**
 * Tells an overload from a burst, as CoDel does: a burst's queue drains, and an overload's stands. Refusing keeps the queue
 * short, so an overload is over only when it has been short for a while.
 *
 * <p>A queue of no more searches than usual comes from a pause or a slow spell, which mostly passes. So it may stand for longer.
 */
public final class StandingQueue {
    /** The wait that a backlog of 1 stands for, unless the work itself is slow. */
    public static final Duration HEALTHY_WAIT = Duration.ofMillis(50);

    /** A long backlog is an overload once its mean, times the seconds that it has stood, passes this. */
    private static final double BEGINS_AT = 12;

    /** With the usual searches, it may pass so many times as much. */
    private static final double PATIENCE = 4;

    private static final Duration ENDS_AFTER = Duration.ofSeconds(1);

    private static final Duration REMEMBERED = Duration.ofSeconds(10);

    /** A backlog that is an overload however young it is. */
    private static final double GREAT = 10;

    private final Loop loop;
    private double last;
    private long updatedNs;
    private long lastLongNs;
    private double stood;
    private boolean standing;
    private boolean hasStood;
    private long stoodNs;

    public StandingQueue(Loop loop) {
        this.loop = loop;
    }

    /** A queue that follows an overload so soon is most likely more of it. */
    public boolean hasLatelyStood() {
        return standing || (hasStood && !loop.hasBeenAwake(stoodNs, REMEMBERED));
    }

    /**
     * Call it for each answer.
     *
     * @param mayPass whether the searches that wait are no more than usual, and can still be answered in time
     */
    public Load update(double backlog, boolean mayPass) {
        long nowNs = loop.awakeNs();
        double added = last * (double) (nowNs - updatedNs) / 1e9;
        stood = last > 1 && backlog > 1 ? stood + (mayPass ? added / PATIENCE : added) : 0;
        lastLongNs = backlog > 1 ? nowNs : lastLongNs;
        last = backlog;
        updatedNs = nowNs;
        standing = (backlog > GREAT && !mayPass)
                || stood > BEGINS_AT
                || (standing && !loop.hasBeenAwake(lastLongNs, ENDS_AFTER));
        hasStood |= standing;
        stoodNs = standing ? nowNs : stoodNs;
        return new Load((float) backlog, standing);
    }
}
