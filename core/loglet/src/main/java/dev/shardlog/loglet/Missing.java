package dev.shardlog.loglet;

/** The offsets of a segment, from {@code offset} up to {@code next}, of which its backend has no sound copy. */
public record Missing(SegmentId segment, long offset, long next) {}
