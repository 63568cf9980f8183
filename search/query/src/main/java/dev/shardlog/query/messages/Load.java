package dev.shardlog.query.messages;

import dev.shardlog.runtime.Failure;

/**
 * How far a server is behind with the searches of one token. An indexer tells it with each answer.
 *
 * @param backlog how long a new search would wait, where 1 is the wait that is still healthy
 * @param standing whether that is an overload, and no mere burst: see {@link StandingQueue}
 * @param cold whether the indexer is at its slow first searches, whose backlog is no overload
 */
public record Load(float backlog, boolean standing, boolean cold) {
    public static final Load IDLE = new Load(0, false, false);

    private static final String REFUSAL =
            "the indexers have no time for more of this token's searches; send fewer or cheaper ones, or add replicas";

    private static final String COLD_DROP = "the indexer has just started, and is behind with its first searches";

    /** What a search is refused with for its token's overload, as against a want of memory. */
    public static Failure refusal() {
        return new Failure(Failure.Kind.OVERLOADED, REFUSAL);
    }

    /** What a cold indexer drops a late search with. That shows a long backlog, but no overload. */
    public static Failure coldDrop() {
        return Failure.retryable(COLD_DROP);
    }

    public static boolean isColdDrop(Failure failure) {
        return failure.getMessage().equals(COLD_DROP);
    }

    public static boolean isRefusal(Failure failure) {
        return failure.getMessage().equals(REFUSAL);
    }
}
