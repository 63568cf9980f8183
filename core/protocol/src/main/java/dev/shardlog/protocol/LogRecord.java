package dev.shardlog.protocol;

/**
 * A released write, as every reader of its shard sees it.
 *
 * @param rules the version of the rules by which it is applied. Its writer fixed that when it logged the write, so
 *     replicas agree on the outcome whichever release applies it, and however much later.
 * @param skippedMicros how much of the shard's time up to {@code timestamp} no writer saw pass, since the date leapt or the
 *     shard had no writer. Only the cluster's own nodes are told; for other readers it is 0.
 * @param orderMicros its place among the writes of all shards: it is above that of any write that was acknowledged before this one
 *     was sent, and never falls within a shard. It is no date. For other readers it is the timestamp.
 */
public record LogRecord(long position, long timestamp, Write write, int rules, long skippedMicros, long orderMicros) {
    /** The rules of all that releases 0.1.0 and 0.2.0 logged. */
    public static final int FIRST_RULES = 1;

    /** From these on, a set leaves no other spelling of the path that it changes. */
    public static final int ONE_SPELLING_RULES = 3;

    /** From these on, a date may have a signed year, a zone with seconds, and the other rare forms of ISO 8601. */
    public static final int RARE_DATES_RULES = 4;

    /** From these on, a write may name the scope that it is for, and carry a version. */
    public static final int SCOPED_WRITES_RULES = 5;

    /** From these on, a write may ask for its index's own primary term. */
    public static final int OWN_TERMS_RULES = 5;

    /** From these on, a write's verdict is the same under every later version of the mapping. */
    public static final int STEADY_VERDICTS_RULES = 5;

    /** From these on, a write is held to the limits on what one document may cost. */
    public static final int BOUNDED_WRITES_RULES = 5;

    /** From these on, every value that is indexed is checked, and dates are read as OpenSearch reads them. */
    public static final int PRESENT_VALUES_RULES = 5;

    /** From these on, a write without conditions also leaves and heeds the version of a deletion. */
    public static final int EVERY_DELETION_RULES = 6;

    /** From these on, a delete without conditions does not create its index. */
    public static final int IDLE_DELETE_RULES = 6;

    /** From these on, a write gets new fields only while they fit the smallest heap of the writers and indexers. */
    public static final int HEAP_BOUND_FIELDS_RULES = 6;

    /** From these on, a template for objects that makes a point or a completion also takes an array, such as [lon, lat]. */
    public static final int WHOLE_ARRAYS_RULES = 7;

    /** From these on, every derived write is marked, and the refusal of one that a reload repeats is among the rejections. */
    public static final int DERIVED_WRITES_RULES = 7;

    /** From these on, a write that its own new fields would reject gets none of them. */
    public static final int MISFITS_RULES = 7;

    /** The newest rules that this release knows. Each change that they brought has a name of its own above. */
    public static final int LATEST_RULES = 7;

    /** A record under the latest rules. */
    public LogRecord(long position, long timestamp, Write write) {
        this(position, timestamp, write, LATEST_RULES);
    }

    public LogRecord(long position, long timestamp, Write write, int rules) {
        this(position, timestamp, write, rules, 0);
    }

    public LogRecord(long position, long timestamp, Write write, int rules, long skippedMicros) {
        this(position, timestamp, write, rules, skippedMicros, timestamp);
    }

    /** For how long the shard had been run. Unlike the timestamp, it does not leap with the date. */
    public long runningMicros() {
        return timestamp - skippedMicros;
    }
}
