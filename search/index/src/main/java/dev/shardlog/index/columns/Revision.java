package dev.shardlog.index.columns;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One publication, as a link in the chain that leads from each view to the present. */
final class Revision {
    private static final int BYTES = 128;

    final long number;

    /** The values that it replaced, by the column or the segment that had them. */
    final Map<Object, OldValues> replaced;

    /** About the heap that it keeps for as long as an earlier view is held. For the writer. */
    long bytes;

    volatile @Nullable Revision next;

    /** Whether its view has been given up by all. */
    volatile boolean released;

    Revision(long number, Map<Object, OldValues> replaced) {
        this.number = number;
        this.replaced = replaced;
        this.bytes = BYTES;
        for (OldValues old : replaced.values()) {
            bytes += old.bytes();
        }
    }
}
