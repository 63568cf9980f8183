package dev.shardlog.objectlog;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The stored runs that wait in memory for their window. Readers get them from here meanwhile. */
final class RecentRuns {
    /** The blocks from {@code offset} up to {@code next}, joined. Any thread may read them. */
    record Run(SegmentId segment, long offset, long next, byte[] blocks) {}

    /** What a run takes besides its blocks. */
    private static final int RUN_OVERHEAD_BYTES = 128;

    private final Map<SegmentId, Map<Long, Run>> bySegment = new HashMap<>();
    private long heapBytes;

    static int heapBytesOf(Run run) {
        return run.blocks().length + RUN_OVERHEAD_BYTES;
    }

    long heapBytes() {
        return heapBytes;
    }

    void add(Run run) {
        bySegment.computeIfAbsent(run.segment(), id -> new HashMap<>()).put(run.offset(), run);
        heapBytes += heapBytesOf(run);
    }

    void remove(Run run) {
        bySegment.computeIfPresent(run.segment(), (id, runs) -> {
            runs.remove(run.offset());
            return runs.isEmpty() ? null : runs;
        });
        heapBytes -= heapBytesOf(run);
    }

    /** The blocks of an extent in a shared object, if all of them are here. */
    Optional<List<Block>> get(SegmentId segment, Extents.Extent extent) {
        Map<Long, Run> runs = bySegment.getOrDefault(segment, Map.of());
        List<Block> blocks = new ArrayList<>();
        for (long offset = extent.offset(); offset < extent.next(); ) {
            Run run = runs.get(offset);
            if (run == null) {
                return Optional.empty();
            }
            blocks.addAll(Block.split(run.blocks()));
            offset = run.next();
        }
        return Optional.of(blocks);
    }
}
