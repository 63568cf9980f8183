package dev.shardlog.bench.verdict;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One consumer's pass over one shard. It checks the log's own shape, and sums up each segment for comparison. */
public final class Reading {
    /** Ends the name of a segment that has left the brokers, and stands here for whichever brokers had it. */
    private static final String ARCHIVED = "-archived";

    private static final String BUCKET = "objects";

    /** What a consumer saw of one segment. */
    private record Digest(String consumer, String backend, long start, long end, long hash) {
        boolean agreesWith(Digest other) {
            return isSameBackend(backend, other.backend)
                    && start == other.start
                    && end == other.end
                    && hash == other.hash;
        }
    }

    /** Where the consumers of one shard compare segments. A late consumer starts at the head, so on a segment's edge. */
    public static final class Agreement {
        private final Map<String, Digest> firstSeen = new ConcurrentHashMap<>();
    }

    private final String consumer;
    private final int shard;
    private final Agreement agreement;
    private final Verdict verdict;
    private final Set<String> passed = new HashSet<>();
    private final long from;
    private volatile long next;
    private long timestamp = Long.MIN_VALUE;
    private String segment = "";
    private String backend = "";
    private long segmentStart;
    private long segmentHash;

    public Reading(String consumer, int shard, long from, Agreement agreement, Verdict verdict) {
        this.consumer = consumer;
        this.shard = shard;
        this.from = from;
        this.next = from;
        this.agreement = agreement;
        this.verdict = verdict;
    }

    /** The position to ask for. Any thread may call. */
    public long next() {
        return next;
    }

    public void accept(Seen record, long hash) {
        if (record.position() != next) {
            broken(Promise.POSITIONS_ARE_DENSE, record, "where " + next + " was due");
        }
        if (record.timestamp() < timestamp) {
            broken(Promise.TIMESTAMPS_NEVER_FALL, record, "at time " + record.timestamp() + ", after " + timestamp);
        }
        String name = record.segment().replace(ARCHIVED, "");
        String writtenTo = name.equals(record.segment()) ? record.backend() : ARCHIVED;
        if (writtenTo.equals(ARCHIVED) && !record.backend().equals(BUCKET)) {
            broken(Promise.A_POSITION_HAS_ONE_BACKEND, record, "as archived on " + record.backend());
        }
        if (!name.equals(segment)) {
            endSegment(isCopy(name));
            segment = name;
            backend = writtenTo;
            segmentStart = record.position();
            segmentHash = 0;
            if (!passed.add(segment)) {
                broken(Promise.A_POSITION_HAS_ONE_BACKEND, record, "in segment " + segment + ", which had ended");
            }
        } else if (!isSameBackend(writtenTo, backend)) {
            broken(
                    Promise.A_POSITION_HAS_ONE_BACKEND,
                    record,
                    "on " + record.backend() + ", in a segment on " + backend);
        }
        segmentHash = Hashes.mix(segmentHash + record.timestamp(), hash);
        timestamp = record.timestamp();
        next = record.position() + 1;
    }

    /** Ends the pass. Only a consumer that {@code reachedTail} can be compared on its last segment. */
    public void close(boolean reachedTail) {
        if (reachedTail) {
            endSegment(false);
        }
        verdict.tested(Promise.POSITIONS_ARE_DENSE, next - from);
        verdict.tested(Promise.TIMESTAMPS_NEVER_FALL, next - from);
        verdict.tested(Promise.A_POSITION_HAS_ONE_BACKEND, next - from);
    }

    private static boolean isSameBackend(String one, String other) {
        List<String> both = List.of(one, other);
        return one.equals(other) || (both.contains(ARCHIVED) && !both.contains(BUCKET));
    }

    /** A drain's copies have the epoch 0. */
    private static boolean isCopy(String segment) {
        return segment.matches("[0-9]+-0-[0-9]+");
    }

    /** A copy can replace its original at any position of a consumer's pass, so around one only equal spans compare. */
    private void endSegment(boolean beforeCopy) {
        if (segment.isEmpty()) {
            return;
        }
        Digest mine = new Digest(consumer, backend, segmentStart, next, segmentHash);
        Digest first = agreement.firstSeen.putIfAbsent(
                beforeCopy || isCopy(segment) ? segment + "@" + segmentStart + "-" + next : segment, mine);
        if (first != null && !first.consumer().equals(consumer)) {
            verdict.tested(Promise.CONSUMERS_AGREE, next - segmentStart);
            if (!mine.agreesWith(first)) {
                verdict.broken(Promise.CONSUMERS_AGREE, "segment " + segment + " was " + first + " and " + mine);
            }
        }
    }

    private void broken(Promise promise, Seen record, String how) {
        verdict.broken(promise, consumer + " got position " + record.position() + " of shard " + shard + " " + how);
    }
}
