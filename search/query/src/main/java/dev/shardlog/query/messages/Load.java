package dev.shardlog.query.messages;

import dev.shardlog.runtime.Failure;

/**
 * How far a server is behind with the searches of one token. An indexer tells it with each answer.
 *
 * @param backlog how long a new search would wait, where 1 is the wait that is still healthy
 * @param standing whether that is an overload, and no mere burst: see {@link StandingQueue}
 */
public record Load(float backlog, boolean standing) {
    public static final Load IDLE = new Load(0, false);

    private static final String REFUSAL =
            "the indexers have no time for more of this token's searches; send fewer or cheaper ones, or add replicas";

    private static final String COLD_DROP = "the indexer has just started, and is behind with its first searches";

    private static final String CANCELLED = "another replica has answered";

    /** What a search is refused with for its token's overload, as against a want of memory. */
    public static Failure refusal() {
        return new Failure(Failure.Kind.OVERLOADED, REFUSAL);
    }

    /** What a cold indexer drops a late search with. That shows a long backlog, but no overload. */
    public static Failure coldDrop() {
        return Failure.retryable(COLD_DROP);
    }

    /** What a search ends with if its gateway takes it back. */
    public static Failure cancelled() {
        return Failure.retryable(CANCELLED);
    }

    public static boolean isCancelled(Failure failure) {
        return failure.getMessage().equals(CANCELLED);
    }

    public static boolean isColdDrop(Failure failure) {
        return failure.getMessage().equals(COLD_DROP);
    }

    public static boolean isRefusal(Failure failure) {
        return failure.getMessage().equals(REFUSAL);
    }
}
