package dev.shardlog.log;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One link of a chain. Offset 0 of its loglet holds a checkpoint, and position {@code start + n} lies at offset
 * {@code n + 1}.
 *
 * @param id its place in the chain
 * @param copy the id of the copy that has replaced it on another backend, if one has
 * @param checkpointed whether the opening checkpoint is known to be durable and part of the segment
 * @param end null while the segment is open
 */
public record Segment(
        SegmentId id,
        @Nullable SegmentId copy,
        String backend,
        Placement placement,
        long start,
        boolean checkpointed,
        @Nullable End end) {
    /**
     * Where a segment ends, recorded once.
     *
     * @param length in offsets; 0 if not even the checkpoint counts
     * @param atMicros when it ended, by its writer's clock
     * @param bytes its size, or 0 if a takeover ended it
     */
    public record End(long length, long atMicros, long bytes) {}

    public static Segment open(SegmentId id, String backend, Placement placement, long start) {
        return new Segment(id, null, backend, placement, start, false, null);
    }

    /** The id under which its backend holds it, which is also the one that users see. */
    public SegmentId storedAs() {
        return copy == null ? id : copy;
    }

    public long offsetOf(long position) {
        return position - start + 1;
    }

    /** The position that follows a prefix of {@code length} offsets. */
    public long positionAfter(long length) {
        return start + Math.max(0, length - 1);
    }

    /** The first position that the segment does not hold, if it has ended. */
    public OptionalLong endPosition() {
        return end == null ? OptionalLong.empty() : OptionalLong.of(positionAfter(end.length()));
    }

    public Fate fate() {
        return end == null ? new Fate.Open() : new Fate.Ended(end.length());
    }

    boolean liesWith(Segment other) {
        return backend.equals(other.backend) && placement.equals(other.placement);
    }

    /** A roll keeps its place, and a long chain should hold that once in memory. */
    Segment sharingPlaceWith(Segment other) {
        return liesWith(other) ? new Segment(id, copy, other.backend, other.placement, start, checkpointed, end) : this;
    }

    Segment ended(End at) {
        return new Segment(id, copy, backend, placement, start, at.length() > 0, at);
    }

    Segment withCheckpoint() {
        return new Segment(id, copy, backend, placement, start, true, end);
    }

    Segment on(Placement holders) {
        return new Segment(id, copy, backend, holders, start, checkpointed, end);
    }

    Segment replacedBy(SegmentId copyId, Destination at) {
        return new Segment(id, copyId, at.backend(), at.placement(), start, checkpointed, end);
    }
}
