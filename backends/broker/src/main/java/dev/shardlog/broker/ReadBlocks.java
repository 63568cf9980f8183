package dev.shardlog.broker;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** Asks one broker for consecutive blocks, as {@link dev.shardlog.loglet.Loglet#read} does. */
@WireName("broker.read-blocks")
public record ReadBlocks(SegmentId segment, long offset, long limit, int maxBytes)
        implements Request<ReadBlocks.Joined>, Request.CarriesLog {
    /** At least one block. */
    public record Joined(byte[] blocks) {}
}
