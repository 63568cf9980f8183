package dev.shardlog.writer.health;

import dev.shardlog.log.OpenSegment;
import dev.shardlog.log.ShardLog;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** For how long one shard has been waiting. It is sampled once a tick, on the clock that stands still in a pause. */
public final class StallTimer {
    /** The segment had been given this much by {@code atNs}. Until {@code excusedUntilNs}, its wait may be bad luck. */
    private record Sample(long length, long atNs, long excusedUntilNs) {}

    /** A segment that has waited for so many ticks is late by any measure. */
    private static final int MAX_SAMPLES = 256;

    private final Loop loop;
    private final ArrayDeque<Sample> unconfirmed = new ArrayDeque<>(0);
    private @Nullable OpenSegment sampled;
    private String awaited = "";
    private long tail;
    private long progressNs = Long.MIN_VALUE;
    private long stalledSinceNs;
    private long unreleasedSinceNs;
    private long heldSinceNs;
    private long movedNs = Long.MIN_VALUE;
    private long nowNs;
    private boolean stranded;
    private boolean justReleased;

    public StallTimer(Loop loop) {
        this.loop = loop;
    }

    /**
     * Returns whether the log's backend has made progress since the last tick.
     *
     * @param backend the one that the shard is waiting for, or the empty string
     */
    boolean sample(@Nullable ShardLog log, String backend) {
        nowNs = loop.awakeNs();
        OpenSegment segment = log == null ? null : log.current();
        boolean released = log != null && log.tail() != tail;
        justReleased = released && sampled != null;
        boolean confirmed = segment != null && segment.progressNs() > progressNs;
        if (backend.isEmpty() || !backend.equals(awaited) || released) {
            stalledSinceNs = nowNs;
            heldSinceNs = nowNs;
        } else if (confirmed) {
            stalledSinceNs = nowNs;
        }
        if (log == null || sampled == null || released || (backend.isEmpty() && log.unreleasedBytes() == 0)) {
            unreleasedSinceNs = nowNs;
            stranded = false;
        }
        boolean isSame = segment != null && segment.equals(sampled);
        if (!isSame) {
            Sample oldest = unconfirmed.peekFirst();
            unconfirmed.clear();
            if (oldest != null
                    && segment != null
                    && sampled != null
                    && sampled.isOvertaken()
                    && backend.equals(awaited)) {
                // Only a write's first move renews its excuse, so that shards cannot hop about in a brownout.
                long excusedUntilNs = oldest.atNs() < movedNs ? oldest.excusedUntilNs() : excusedUntilNs(sampled);
                movedNs = nowNs;
                unconfirmed.add(new Sample(segment.durableLength() + 1, oldest.atNs(), excusedUntilNs));
            }
        }
        awaited = backend;
        sampled = segment;
        if (log != null && segment != null) {
            tail = log.tail();
            progressNs = Math.max(progressNs, segment.progressNs());
            sample(segment);
        }
        return isSame && confirmed;
    }

    private void sample(OpenSegment segment) {
        while (!unconfirmed.isEmpty() && unconfirmed.getFirst().length() <= segment.durableLength()) {
            unconfirmed.removeFirst();
            heldSinceNs = nowNs;
        }
        if (segment.isAwaited() && unconfirmed.size() < MAX_SAMPLES) {
            unconfirmed.addLast(new Sample(segment.appendedLength(), nowNs, excusedUntilNs(segment)));
        }
    }

    private long excusedUntilNs(OpenSegment segment) {
        return nowNs
                + Math.min(
                        segment.unluckyWait().toNanos(),
                        loop.timings().lateAppend().toNanos());
    }

    /**
     * Whether bad luck could explain the oldest block's wait, by how long the same servers took before it was sent. A block that
     * is sent again to another server needs that time again.
     */
    boolean mayBeUnlucky() {
        return !unconfirmed.isEmpty() && nowNs < unconfirmed.getFirst().excusedUntilNs();
    }

    /** For how long the awaited backend has made no progress, with this shard or with those queued before it. */
    public Duration stalled() {
        return Duration.ofNanos(nowNs - stalledSinceNs);
    }

    /**
     * For how long the open segment's oldest unconfirmed block has been with it. Its wait at an overtaken server before
     * counts too, so that trying another does not keep a shard on a slow backend for longer.
     */
    Duration oldestWait() {
        return Duration.ofNanos(
                unconfirmed.isEmpty() ? 0 : nowNs - unconfirmed.getFirst().atNs());
    }

    /** For how long the awaited backend has kept this shard waiting, in however many segments. */
    Duration held() {
        return Duration.ofNanos(Math.max(nowNs - heldSinceNs, oldestWait().toNanos()));
    }

    /** Whether the log released writes between the last two ticks. */
    boolean hasJustReleased() {
        return justReleased;
    }

    /** Notes that the shard waits for no queue, and that a fallback has had its time. It holds until the next release. */
    void strand() {
        stranded = true;
    }

    public boolean isStranded() {
        return stranded;
    }

    /** For how long the log has waited and released nothing, on whichever backends. */
    public Duration unreleased() {
        return Duration.ofNanos(nowNs - unreleasedSinceNs);
    }
}
