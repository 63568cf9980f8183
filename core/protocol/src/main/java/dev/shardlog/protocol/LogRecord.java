package dev.shardlog.protocol;

/**
 * A released write, as every reader of its shard sees it.
 *
 * @param rules the version of the rules by which it is applied. Its writer fixed that when it logged the write, so
 *     replicas agree on the outcome whichever release applies it, and however much later.
 */
public record LogRecord(long position, long timestamp, Write write, int rules) {
    /** The rules of all that releases 0.1.0 and 0.2.0 logged. */
    public static final int FIRST_RULES = 1;

    /** From these on, a set leaves no other spelling of the path that it changes. */
    public static final int ONE_SPELLING_RULES = 3;

    /** The newest rules that this release knows. */
    public static final int LATEST_RULES = 3;

    /** A record under the latest rules. */
    public LogRecord(long position, long timestamp, Write write) {
        this(position, timestamp, write, LATEST_RULES);
    }
}
