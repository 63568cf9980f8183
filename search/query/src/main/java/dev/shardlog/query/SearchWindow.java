package dev.shardlog.query;

import dev.shardlog.runtime.Loop;
import java.time.Duration;

/**
 * How many of one token's searches a gateway may have under way. There is no limit until the indexers report an overload. Then
 * each search that ends makes room for one more, so the indexers neither idle nor drown while the limit is being found.
 * See journal/search-window.md.
 *
 * <p>Each method takes the standing backlog of the busiest partition, where 1 is healthy and 0 is no overload.
 */
final class SearchWindow {
    /** The most that the limit changes, as a fraction, while that many searches end. */
    private static final double GAIN = 0.25;

    /** A limit below one is the chance that a search is admitted while none is under way. */
    private static final double LEAST = 0.05;

    /** Limits of about this size or less bear a longer backlog, so that the gateways' shares even out. */
    private static final double SMALL = 8;

    private static final Duration OUTLASTS_OVERLOAD = Duration.ofSeconds(3);

    private final Loop loop;
    private double limit = Double.POSITIVE_INFINITY;
    private int underWay;
    private long overloadedNs;

    SearchWindow(Loop loop) {
        this.loop = loop;
    }

    /** If it admits the search, {@link #end} must follow. */
    boolean admit(double backlog) {
        review(backlog);
        double room = limit - underWay;
        boolean admitted = room >= 1 || (room > 0 && loop.random().nextDouble() < room);
        underWay += admitted ? 1 : 0;
        return admitted;
    }

    void end(double backlog) {
        review(backlog);
        double excess = backlog / (1 + SMALL / (SMALL + limit));
        if (excess < 1 || isWithinLimit()) {
            limit = Math.max(LEAST, limit + GAIN * Math.min(1, limit) * (1 - excess) / Math.max(1, excess));
        }
        underWay--;
    }

    /** Otherwise the backlog is that of an earlier limit, and no reason to lower this one. */
    private boolean isWithinLimit() {
        return underWay < limit + 1;
    }

    private void review(double backlog) {
        if (backlog > 1) {
            overloadedNs = loop.nowNs();
            if (isWithinLimit()) {
                limit = Math.min(limit, SMALL + 2 * underWay / backlog);
            }
        } else if (loop.hasElapsed(overloadedNs, OUTLASTS_OVERLOAD)) {
            limit = Double.POSITIVE_INFINITY;
        }
    }
}
