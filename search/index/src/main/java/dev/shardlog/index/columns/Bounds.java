package dev.shardlog.index.columns;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * What values each block of a column's documents has, or has ever had. They only widen, so they hold for every view. A
 * sorted search passes over the blocks that cannot reach its hits.
 */
public final class Bounds {
    /** A block is one word of a bitset. */
    private static final int BLOCK_SHIFT = 6;

    /** Any block may have any value, or none. */
    static final Bounds UNKNOWN = new Bounds();

    private final int shift;
    private final long[] least;
    private final long[] greatest;
    private final byte[] filled;
    private final @Nullable FixedBitSet occupied;

    /** @param sparse whether to know of each block only that it has values, and of those only the bounds of all */
    Bounds(int maxDoc, boolean sparse) {
        this.shift = sparse ? Integer.SIZE - 1 : BLOCK_SHIFT;
        this.least = new long[(maxDoc >> shift) + 1];
        this.greatest = new long[least.length];
        this.filled = new byte[least.length];
        this.occupied = sparse ? new FixedBitSet((maxDoc >> BLOCK_SHIFT) + 1) : null;
        Arrays.fill(least, Long.MAX_VALUE);
        Arrays.fill(greatest, Long.MIN_VALUE);
    }

    private Bounds() {
        this.shift = Integer.SIZE - 1;
        this.least = new long[] {Long.MIN_VALUE};
        this.greatest = new long[] {Long.MAX_VALUE};
        this.filled = new byte[1];
        this.occupied = null;
    }

    private boolean isOccupied(int doc) {
        return occupied == null || occupied.get(doc >> BLOCK_SHIFT);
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
            if (occupied != null) {
                occupied.set(doc >> BLOCK_SHIFT);
            }
            least[block] = Math.min(least[block], values[0]);
            greatest[block] = Math.max(greatest[block], values[count - 1]);
        }
    }

    /** Of the block that has this document. It is above {@link #greatest} if the block has no values. */
    public long least(int doc) {
        return isOccupied(doc) ? least[doc >> shift] : Long.MAX_VALUE;
    }

    public long greatest(int doc) {
        return isOccupied(doc) ? greatest[doc >> shift] : Long.MIN_VALUE;
    }

    /** Whether some document of the block may have no value. */
    public boolean hasGaps(int doc) {
        return filled[doc >> shift] != 1 << BLOCK_SHIFT;
    }

    static long mostBytes(int maxDoc) {
        return 17L * ((maxDoc >> BLOCK_SHIFT) + 1);
    }

    long bytes() {
        return 17L * least.length + (occupied == null ? 0 : occupied.ramBytesUsed());
    }
}
