package dev.shardlog.broker;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Request;

/** Asks one broker for consecutive blocks, as {@link dev.shardlog.loglet.Loglet#read} does. */
public record ReadBlocks(SegmentId segment, long offset, long limit, int maxBytes)
        implements Request<ReadBlocks.Joined> {
    /** At least one block. */
    public record Joined(byte[] blocks) {}
}
