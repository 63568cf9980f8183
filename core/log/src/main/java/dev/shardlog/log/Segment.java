package dev.shardlog.log;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One link of a chain. Its loglet opens with a checkpoint, in one block or more of one offset each. Position
 * {@code start + n} lies {@code n} offsets after those.
 *
 * @param id its place in the chain
 * @param copy the id of the copy that has replaced it on another backend, if one has
 * @param extraBlocks how many blocks the opening checkpoint has after its first
 * @param checkpointed whether the opening checkpoint is known to be durable and part of the segment
 * @param end null while the segment is open
 * @param holes in order, and apart
 */
public record Segment(
        SegmentId id,
        @Nullable SegmentId copy,
        String backend,
        Placement placement,
        long start,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int extraBlocks,
        boolean checkpointed,
        @Nullable End end,

        @Since(Hole.LEVEL) @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Hole> holes) {
    /** {@link PackedChain} has seven bits for the number. Blocks grow instead. */
    static final int MAX_OPENING_BLOCKS = 128;
    /**
     * Where a segment ends, recorded once.
     *
     * @param length in offsets; less than the opening length if not even the checkpoint counts
     * @param atMicros when it ended, by the cluster's time
     * @param bytes its size, or 0 if a takeover ended it
     */
    public record End(long length, long atMicros, long bytes) {}

    /** A segment without holes. */
    public Segment(
            SegmentId id,
            @Nullable SegmentId copy,
            String backend,
            Placement placement,
            long start,
            int extraBlocks,
            boolean checkpointed,
            @Nullable End end) {
        this(id, copy, backend, placement, start, extraBlocks, checkpointed, end, List.of());
    }

    /** A segment whose checkpoint is one block. */
    public Segment(
            SegmentId id,
            @Nullable SegmentId copy,
            String backend,
            Placement placement,
            long start,
            boolean checkpointed,
            @Nullable End end) {
        this(id, copy, backend, placement, start, 0, checkpointed, end);
    }

    public static Segment open(SegmentId id, String backend, Placement placement, long start) {
        return new Segment(id, null, backend, placement, start, false, null);
    }

    /** What a chain announces: the first segment of an epoch, whose start is not known yet. */
    public static Segment announcement(int shard, int epoch, Destination at) {
        return open(new SegmentId(shard, epoch, 0), at.backend(), at.placement(), 0);
    }

    Segment openingWith(int blocks) {
        return new Segment(id, copy, backend, placement, start, blocks - 1, checkpointed, end, holes);
    }

    /** The offsets that the opening checkpoint takes. */
    public int openingLength() {
        return 1 + extraBlocks;
    }

    /** The id under which its backend holds it. */
    public SegmentId storedAs() {
        return copy == null ? id : copy;
    }

    /** What users see. It changes when the segment moves, so that a name has one backend for ever. */
    public String label() {
        return storedAs() + (placement.equals(Placement.SPARE) ? "-archived" : "");
    }

    /** Its backend, if it lies in a spare copy. */
    @Nullable
    String spare() {
        return placement.equals(Placement.SPARE) ? backend : null;
    }

    Segment inSpareOf(String keeper) {
        return movedTo(new Destination(keeper, Placement.SPARE));
    }

    public long offsetOf(long position) {
        return position - start + openingLength();
    }

    /** The position that follows a prefix of {@code length} offsets. */
    public long positionAfter(long length) {
        return start + Math.max(0, length - openingLength());
    }

    /** The first position that the segment does not hold, if it has ended. */
    public OptionalLong endPosition() {
        return end == null ? OptionalLong.empty() : OptionalLong.of(positionAfter(end.length()));
    }

    /** How many offsets it has, once it has ended. */
    long length() {
        return requireNonNull(end).length();
    }

    /** The {@link #endPosition} of a segment that has ended. */
    long reach() {
        return positionAfter(length());
    }

    /** An ended segment without its positions from this one on. */
    Segment endingAt(long position) {
        return position >= reach()
                ? this
                : ended(new End(offsetOf(position), requireNonNull(end).atMicros(), 0));
    }

    /** Adds those of these holes that are its own, as far as they are new and lie inside it. */
    public Segment withHoles(List<Hole> more) {
        if (more.isEmpty()) {
            return this;
        }
        List<Hole> all = new ArrayList<>(holes);
        long limit = endPosition().orElse(Long.MAX_VALUE);
        for (Hole hole : more.stream().filter(each -> each.segment().equals(id)).toList()) {
            long from = start;
            for (Hole known : List.copyOf(all)) {
                all.add(hole.within(from, known.from()));
                from = known.to();
            }
            all.add(hole.within(from, limit));
            all.removeIf(Hole::isEmpty);
            all.sort(Comparator.comparingLong(Hole::from));
        }
        return new Segment(id, copy, backend, placement, start, extraBlocks, checkpointed, end, List.copyOf(all));
    }

    @Nullable
    Hole holeAt(long position) {
        return holes.stream()
                .filter(hole -> hole.gap().contains(position))
                .findFirst()
                .orElse(null);
    }

    /** Where a read from a position has to stop: at the next hole, or else at {@code until}. */
    long unbrokenUntil(long from, long until) {
        return holes.stream().mapToLong(Hole::from).filter(hole -> hole > from).reduce(until, Math::min);
    }

    Segment reopened() {
        return new Segment(id, copy, backend, placement, start, extraBlocks, checkpointed, null, holes);
    }

    /** Whether it has ended with writes in it, and a takeover did not learn its size. */
    public boolean lacksSize() {
        return end != null && end.bytes() == 0 && positionAfter(end.length()) > start;
    }

    public Fate fate() {
        return end == null ? new Fate.Open() : new Fate.Ended(end.length());
    }

    boolean liesWith(Segment other) {
        return backend.equals(other.backend) && placement.equals(other.placement);
    }

    /** A roll keeps its place, and a long chain should hold that once in memory. */
    Segment sharingPlaceWith(Segment other) {
        return liesWith(other)
                ? new Segment(id, copy, other.backend, other.placement, start, extraBlocks, checkpointed, end, holes)
                : this;
    }

    Segment ended(End at) {
        return new Segment(id, copy, backend, placement, start, extraBlocks, at.length() >= openingLength(), at)
                .withHoles(holes);
    }

    Segment withCheckpoint() {
        return new Segment(id, copy, backend, placement, start, extraBlocks, true, end, holes);
    }

    Segment on(Placement holders) {
        return new Segment(id, copy, backend, holders, start, extraBlocks, checkpointed, end, holes);
    }

    Segment movedTo(Destination at) {
        return new Segment(id, copy, at.backend(), at.placement(), start, extraBlocks, checkpointed, end, holes);
    }

    Segment replacedBy(SegmentId copyId, Destination at) {
        return new Segment(id, copyId, at.backend(), at.placement(), start, extraBlocks, checkpointed, end, holes);
    }
}
