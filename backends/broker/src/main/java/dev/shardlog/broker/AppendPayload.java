package dev.shardlog.broker;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import java.util.ArrayList;
import java.util.List;

/**
 * The contents of one {@link AppendBlocks}. Links to brokers that hold the same segments share it.
 *
 * @param marks how far each segment has come with these blocks
 */
record AppendPayload(byte[] blocks, List<Mark> marks, List<SegmentId> closed) {
    /** Keeps messages far below the network's limit, and small enough for the collector to treat as ordinary. */
    private static final int TARGET_BYTES = 1 << 20;

    record Mark(QuorumAppender appender, long tail) {}

    /** Packs what the appenders have not sent yet. */
    static List<AppendPayload> pack(List<QuorumAppender> appenders) {
        List<AppendPayload> parcels = new ArrayList<>();
        List<Block> blocks = new ArrayList<>();
        List<Mark> marks = new ArrayList<>();
        List<SegmentId> closed = new ArrayList<>();
        int bytes = 0;
        for (QuorumAppender appender : appenders) {
            for (Block block : appender.unsent()) {
                if (bytes >= TARGET_BYTES) {
                    parcels.add(new AppendPayload(Block.join(blocks), marks, List.of()));
                    blocks.clear();
                    marks = new ArrayList<>();
                    bytes = 0;
                }
                blocks.add(block);
                marks.add(new Mark(appender, block.nextOffset()));
                bytes += block.size();
            }
            if (appender.isClosed()) {
                closed.add(appender.segment());
            }
        }
        parcels.add(new AppendPayload(Block.join(blocks), marks, closed));
        return parcels;
    }

    /**
     * Whether two brokers have synced all of it. That a writer no longer waits for it is not the same: when every broker is
     * behind, a cut abandons what none has confirmed, and that is no reason to give up on any of them.
     */
    boolean isConfirmed() {
        return !marks.isEmpty()
                && marks.stream().allMatch(mark -> mark.appender().hasConfirmed(mark.tail()));
    }
}
