package dev.shardlog.query;

/**
 * How far a server is behind with the searches of one token. An indexer tells it with each answer.
 *
 * @param backlog how long a new search would wait, where 1 is the wait that is still healthy
 * @param standing whether that is an overload, and no mere burst: see {@link StandingQueue}
 */
public record Load(float backlog, boolean standing) {
    public static final Load IDLE = new Load(0, false);

    /** At this backlog every search is refused. The queue settles where the rest are as many as can be served. */
    private static final double FULL = 3;

    /** The share of new searches to refuse. */
    public double excess() {
        return standing ? Math.clamp((backlog - 1) / (FULL - 1), 0, 1) : 0;
    }
}
