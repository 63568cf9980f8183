package dev.shardlog.index.columns;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;

/**
 * What values each block of a column's documents has, or has ever had. They only widen, so they hold for every view. A
 * sorted search passes over the blocks that cannot reach its hits.
 */
public final class Bounds {
    /** A block is one word of a bitset. */
    private static final int BLOCK_SHIFT = 6;

    private final int shift;
    private final long[] least;
    private final long[] greatest;
    private final byte[] filled;
    private final FixedBitSet occupied;

    /** @param sparse whether to know of each block only that it has values, and of those only the bounds of all */
    Bounds(int maxDoc, boolean sparse) {
        this.shift = sparse ? Integer.SIZE - 1 : BLOCK_SHIFT;
        this.least = new long[(maxDoc >> shift) + 1];
        this.greatest = new long[least.length];
        this.filled = new byte[least.length];
        this.occupied = new FixedBitSet((maxDoc >> BLOCK_SHIFT) + 1);
        Arrays.fill(least, Long.MAX_VALUE);
        Arrays.fill(greatest, Long.MIN_VALUE);
    }

    /** Takes a document's first values. */
    void add(int doc, long[] values, int count) {
        widen(doc, values, count);
        if (shift == BLOCK_SHIFT) {
            filled[doc >> shift]++;
        }
    }

    void widen(int doc, long[] values, int count) {
        int block = doc >> shift;
        if (count == 0) {
            filled[block] = 0;
        } else {
            occupied.set(doc >> BLOCK_SHIFT);
            least[block] = Math.min(least[block], values[0]);
            greatest[block] = Math.max(greatest[block], values[count - 1]);
        }
    }

    /** Of the block that has this document. It is above {@link #greatest} if the block has no values. */
    public long least(int doc) {
        return occupied.get(doc >> BLOCK_SHIFT) ? least[doc >> shift] : Long.MAX_VALUE;
    }

    public long greatest(int doc) {
        return occupied.get(doc >> BLOCK_SHIFT) ? greatest[doc >> shift] : Long.MIN_VALUE;
    }

    /** Whether some document of the block may have no value. */
    public boolean hasGaps(int doc) {
        return filled[doc >> shift] != 1 << BLOCK_SHIFT;
    }

    /** Of all blocks. It reads them all. */
    public long least() {
        return Arrays.stream(least).min().orElseThrow();
    }

    long bytes() {
        return 17L * least.length + occupied.ramBytesUsed();
    }
}
