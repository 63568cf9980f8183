package dev.shardlog.log;

import dev.shardlog.loglet.Missing;
import dev.shardlog.loglet.SegmentId;
import java.util.List;

/**
 * Positions inside a segment whose writes are gone, and whose loss an operator has accepted.
 *
 * <p>Some replicas may have applied those writes, and none looks back. So a hole becomes a {@link Gap} only with a link that also skips
 * positions at the tail. Every replica has to cross those, and is rebuilt there unless it has crossed the hole too.
 *
 * @param epoch it is a gap once the chain has a segment of this epoch or a later one
 */
public record Hole(SegmentId segment, long from, long to, int epoch) {
    public static final int LEVEL = 6;

    /** The positions of these offsets. An opening checkpoint has none. */
    public static Hole of(Segment segment, Missing missing, int epoch) {
        return new Hole(
                segment.id(), segment.positionAfter(missing.offset()), segment.positionAfter(missing.next()), epoch);
    }

    static List<Hole> allIn(List<Segment> segments) {
        return segments.stream().flatMap(segment -> segment.holes().stream()).toList();
    }

    /** The part that lies between two positions, which may be empty. */
    public Hole within(long first, long limit) {
        return new Hole(segment, Math.max(from, first), Math.min(to, limit), epoch);
    }

    public boolean isEmpty() {
        return from >= to;
    }

    public Gap gap() {
        return new Gap(from, to);
    }
}
