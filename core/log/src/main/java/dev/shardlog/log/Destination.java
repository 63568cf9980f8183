package dev.shardlog.log;

import dev.shardlog.loglet.Placement;

/** Where a new segment goes. */
public record Destination(String backend, Placement placement) {
    public static Destination of(Segment segment) {
        return new Destination(segment.backend(), segment.placement());
    }
}
