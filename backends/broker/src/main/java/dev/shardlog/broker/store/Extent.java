package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive blocks of one segment in one file. It lists where they lie as <em>runs</em>: blocks that are neighbours
 * in the file too. The list is in memory while the file is written, and on disk from then on. One run:
 *
 * <pre>
 * 0              8          12     16
 * | first offset | position | size |
 * </pre>
 */
final class Extent {
    static final int RUN_BYTES = 16;

    /** Bounds the index that one read must load. */
    static final int MAX_RUNS = 4096;

    /** Bounds what is read in vain before a wanted block, and what one flipped bit takes with it. */
    private static final int MAX_MERGED_RUN_BYTES = 32 << 10;

    private static final int POSITION_AT = 8;
    private static final int SIZE_AT = 12;

    final long file;

    /** The {@link BlockMask} of its blocks. */
    final long mask;

    final SegmentId segment;
    final long from;
    long to;
    int blockBytes;
    int runCount;

    /** Null once the runs are on disk, at {@link #indexAt}. */
    byte @Nullable [] runs;

    int indexAt;

    /** The offsets that have failed their checksums. */
    OffsetSet damaged = OffsetSet.NONE;

    Extent(long file, long mask, SegmentId segment, long from) {
        this.file = file;
        this.mask = mask;
        this.segment = segment;
        this.from = from;
        this.to = from;
    }

    static long offsetOf(byte[] runs, int run) {
        return Bytes.getLong(runs, run * RUN_BYTES);
    }

    static int positionOf(byte[] runs, int run) {
        return Bytes.getInt(runs, run * RUN_BYTES + POSITION_AT);
    }

    static int sizeOf(byte[] runs, int run) {
        return Bytes.getInt(runs, run * RUN_BYTES + SIZE_AT);
    }

    /** Adds the block at offset {@link #to}. */
    void extend(Block block, int position) {
        byte[] list = runs == null ? new byte[4 * RUN_BYTES] : runs;
        int last = runCount - 1;
        if (last >= 0
                && positionOf(list, last) + sizeOf(list, last) == position
                && sizeOf(list, last) + block.size() <= MAX_MERGED_RUN_BYTES) {
            Bytes.putInt(list, last * RUN_BYTES + SIZE_AT, sizeOf(list, last) + block.size());
        } else {
            int at = runCount++ * RUN_BYTES;
            list = at == list.length ? Arrays.copyOf(list, 2 * at) : list;
            Bytes.putLong(list, at, to);
            Bytes.putInt(list, at + POSITION_AT, position);
            Bytes.putInt(list, at + SIZE_AT, block.size());
        }
        runs = list;
        to = block.nextOffset();
        blockBytes += block.size();
    }

    void movedToDisk(int position) {
        runs = null;
        indexAt = position;
    }

    OffsetSet intact() {
        return OffsetSet.of(from, to).minus(damaged);
    }

    /** A copy that a worker may read while this one changes. */
    Extent snapshot() {
        Extent copy = new Extent(file, mask, segment, from);
        copy.to = to;
        copy.blockBytes = blockBytes;
        copy.runCount = runCount;
        copy.runs = runs == null ? null : Arrays.copyOf(runs, runCount * RUN_BYTES);
        copy.indexAt = indexAt;
        return copy;
    }
}
