package dev.shardlog.index.columns;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A value for each of some rising documents. It is never changed. */
record OldValues(int[] docs, @Nullable Object[] values) {
    private static final int BYTES = 128;
    private static final int BYTES_PER_DOCUMENT = 32;

    long bytes() {
        long bytes = BYTES;
        for (Object value : values) {
            bytes += BYTES_PER_DOCUMENT + (value instanceof long[] numbers ? (long) Long.BYTES * numbers.length : 0);
        }
        return bytes;
    }

    /** Where both have a document, this one's value stands. */
    OldValues over(OldValues other) {
        int[] both = new int[docs.length + other.docs.length];
        @Nullable Object[] chosen = new Object[both.length];
        int size = 0;
        for (int mine = 0, theirs = 0; mine < docs.length || theirs < other.docs.length; size++) {
            if (theirs == other.docs.length || (mine < docs.length && docs[mine] <= other.docs[theirs])) {
                theirs += theirs < other.docs.length && docs[mine] == other.docs[theirs] ? 1 : 0;
                both[size] = docs[mine];
                chosen[size] = values[mine++];
            } else {
                both[size] = other.docs[theirs];
                chosen[size] = other.values[theirs++];
            }
        }
        return new OldValues(Arrays.copyOf(both, size), Arrays.copyOf(chosen, size));
    }
}
