package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Sorts the blocks of one file into extents as they are written or scanned. */
final class ExtentBuilder {
    private final long file;
    private final Consumer<Extent> onNew;
    private final Map<SegmentId, Extent> latest = new HashMap<>();

    ExtentBuilder(long file, Consumer<Extent> onNew) {
        this.file = file;
        this.onNew = onNew;
    }

    /** Adds a block that was written to this file under its present name. */
    void add(Block block, int position) {
        add(block, position, file);
    }

    void add(Block block, int position, long mask) {
        Extent extent = latest.get(block.segment());
        if (extent == null
                || extent.mask != mask
                || extent.to != block.offset()
                || extent.runCount == Extent.MAX_RUNS) {
            extent = new Extent(file, mask, block.segment(), block.offset());
            latest.put(extent.segment, extent);
            onNew.accept(extent);
        }
        extent.extend(block, position);
    }
}
