package dev.shardlog.broker;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;

/**
 * One flush of one writer, for all of its segments on one broker. With no blocks, it asks whether the broker would take
 * some.
 *
 * @param incarnation the run of the broker that the segments name; any other run answers {@code CONFLICT}
 * @param blocks joined
 * @param closed segments to seal once the blocks are accepted
 */
@Compact
@WireName("broker.append-blocks")
public record AppendBlocks(long incarnation, byte[] blocks, List<SegmentId> closed)
        implements Request<AppendBlocks.Synced>, Request.CarriesLog {
    /** Only a writer that has given up on the broker sends one. */
    boolean isProbe() {
        return blocks.length == 0 && closed.isEmpty();
    }

    /** Every block is synced, except that nothing is promised for the {@code sealed} segments. An early part says so before their receipts are. */
    @Compact
    public record Synced(List<SegmentId> sealed) {}
}
