package dev.shardlog.log;

import dev.shardlog.loglet.SegmentId;

/** A writer's word that a segment will hold every position from its start up to, but not including, {@code position}. */
public record Mark(SegmentId segment, long position) {}
