package dev.shardlog.runtime;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node says of itself in its heartbeats.
 *
 * @param waitingFor why the node is not caught up, in words for an operator; empty when it is
 * @param figures measurements by name, such as {@link #STORED_BYTES}
 * @param problems what is wrong although the node may be serving, such as a slow disk. Each keeps health from green
 * @param unwritable the shards of a writer that have an open segment, and yet acknowledge nothing
 * @param copies the partitions of an indexer
 */
public record Condition(
        String waitingFor,
        Map<String, Long> figures,
        List<String> problems,
        List<Integer> unwritable,
        List<Copy> copies,
        Reach reach) {
    /**
     * An indexer's copy of one partition.
     *
     * @param caughtUp whether it is ready for searches
     * @param durable whether it has caught up at least once, and the bucket and the log could rebuild it as it is
     * @param writes how many it has applied since the cluster was created
     * @param rejections how many acknowledged writes that the log still holds it has not applied
     */
    public record Copy(
            int partition,
            boolean caughtUp,
            boolean durable,
            long documents,
            long bytes,
            long writes,
            long rejections) {}

    /** The log data on the disk of a broker or an object store. */
    public static final String STORED_BYTES = "stored_bytes";

    /** All else that a bundled store holds: snapshots, and the archives. */
    public static final String SNAPSHOT_BYTES = "snapshot_bytes";

    /** What new writes may still fill on that disk; 0 while they are refused. */
    public static final String FREE_BYTES = "free_bytes";

    /** The partitions that an indexer holds, the Lucene fields of their segments, and how many more its heap has room for. */
    public static final String PARTITIONS = "partitions";

    public static final String SEGMENT_FIELDS = "segment_fields";
    public static final String FREE_FIELDS = "free_fields";

    /** How late an indexer's timers have lately run, on average. */
    public static final String LOOP_DELAY_MILLIS = "loop_delay_millis";

    /** The CPU time of any node's process since it started. */
    public static final String CPU_MICROS = "cpu_micros";

    /** The bytes that a node has exchanged with callers in other zones. */
    public static final String CROSS_ZONE_BYTES = "cross_zone_bytes";

    /** What those bytes would be without compression. */
    public static final String CROSS_ZONE_PLAIN_BYTES = "cross_zone_plain_bytes";

    /** The part of those bytes that gets and searches took. */
    public static final String CROSS_ZONE_QUERY_BYTES = "cross_zone_query_bytes";

    /** The longest that a metadata member waits before it judges a silent node down. */
    public static final String DOWN_AFTER_MILLIS = "down_after_millis";

    /** Present once any node's certificate has ended, so that no new connection to it can be made. */
    public static final String CERTIFICATE_ENDED = "certificate_ended";

    /** In seconds since 1970, when the authority of a node's certificate began, and the youngest one that it trusts. */
    public static final String OWN_AUTHORITY = "certificate_authority_s";

    public static final String NEWEST_AUTHORITY = "newest_authority_s";

    /** A digest of all the authorities that a node trusts, since one that is added need not be the youngest. */
    public static final String AUTHORITIES = "authorities_digest";

    /** 1 for a metadata member that does not vote. */
    public static final String SPARE = "spare";

    /** The metadata leader adds it to a writer's figures: 1 once the writer has shown that it can take more shards. */
    public static final String FIT = "fit";

    /** It adds this while a writer that has lost its shards again and again may have only so many. */
    public static final String MOST_SHARDS = "most_shards";

    /** It adds this for a writer that has started lately, and should take over few shards at a time. */
    public static final String NEWCOMER = "newcomer";

    /** Present while the producers and idempotency keys that a writer remembers leave no memory for more shards. */
    public static final String TABLES_FULL = "producer_tables_full";

    /** Present while a node has failed for a while to read its bucket, or has refused it. */
    public static final String BUCKET_UNREADABLE = "bucket_unreadable";

    /** Present while a node's own checks of its bucket fail, for whatever reason. */
    public static final String BUCKET_UNFIT = "bucket_unfit";

    /** Present while calls to a node's disk take seconds, or do not end. */
    public static final String DISK_HUNG = "disk_hung";

    /** For how long a user of the cluster's bucket has known of a change to the metadata that is not archived there. */
    public static final String ARCHIVE_LAG_MILLIS = "archive_lag_millis";

    /** How far an object-log service's copy of the brokers' log is behind, at most. Absent under {@code archive=off}. */
    public static final String LOG_ARCHIVE_LAG_MILLIS = "log_archive_lag_millis";

    /** How many shards that figure of a service is for. */
    public static final String LOG_ARCHIVE_SHARDS = "log_archive_shards";

    /** The age of the oldest write of an indexer's partitions that no bucket has, in a segment on objects or in a snapshot. */
    public static final String RECOVERABLE_AGE_MILLIS = "recoverable_age_millis";

    /** By the clock of the service that keeps the mirror, the age of its last mark; and what it has copied since it took over. */
    public static final String MIRROR_LAG_MILLIS = "mirror_lag_millis";

    public static final String MIRROR_COPIED_BYTES = "mirror_copied_bytes";

    /** Added to the name of either age, for a figure that is there while the node cannot tell how much older the true age is. */
    public static final String UNSURE = "_unsure";

    /** Starts each problem that lies in the node's bucket, which a switch to that bucket must heed. */
    public static final String BUCKET_PROBLEM = "the bucket is unfit: ";

    public static final Condition STARTING = new Condition("starting", Map.of());
    public static final Condition READY = new Condition("", Map.of());

    public Condition(String waitingFor, Map<String, Long> figures) {
        this(waitingFor, figures, List.of());
    }

    public Condition(String waitingFor, Map<String, Long> figures, List<String> problems) {
        this(waitingFor, figures, problems, List.of());
    }

    public Condition(String waitingFor, Map<String, Long> figures, List<String> problems, List<Integer> unwritable) {
        this(waitingFor, figures, problems, unwritable, List.of());
    }

    public Condition(
            String waitingFor,
            Map<String, Long> figures,
            List<String> problems,
            List<Integer> unwritable,
            List<Copy> copies) {
        this(waitingFor, figures, problems, unwritable, copies, Reach.NONE);
    }

    /** The same, with more figures and problems. */
    public Condition with(Map<String, Long> moreFigures, List<String> moreProblems) {
        if (moreFigures.isEmpty() && moreProblems.isEmpty()) {
            return this;
        }
        Map<String, Long> all = new TreeMap<>(figures);
        all.putAll(moreFigures);
        return new Condition(
                waitingFor,
                all,
                Stream.concat(problems.stream(), moreProblems.stream()).toList(),
                unwritable,
                copies,
                reach);
    }

    public boolean ready() {
        return waitingFor.isEmpty();
    }

    /** The report as it stands so much later, if nothing has been saved since. */
    public Condition olderBy(long millis) {
        return with(
                Stream.of(RECOVERABLE_AGE_MILLIS, LOG_ARCHIVE_LAG_MILLIS, MIRROR_LAG_MILLIS)
                        .filter(figures::containsKey)
                        .collect(Collectors.toMap(age -> age, age -> figures.getOrDefault(age, 0L) + millis)),
                List.of());
    }

    /** For a report that is passed on late, whose ages are then too low. */
    Condition withUnsureAges() {
        return with(
                Stream.of(RECOVERABLE_AGE_MILLIS, LOG_ARCHIVE_LAG_MILLIS)
                        .filter(figures::containsKey)
                        .collect(Collectors.toMap(age -> age + UNSURE, age -> 1L)),
                List.of());
    }
}
