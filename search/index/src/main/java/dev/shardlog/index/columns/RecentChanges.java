package dev.shardlog.index.columns;

import java.lang.invoke.VarHandle;
import org.apache.lucene.internal.hppc.IntArrayList;

/** The documents whose values of one column changed last, in a ring. One thread adds to it and never waits, and any may read. */
public final class RecentChanges {
    /** It holds one change for this many documents. Whoever falls further behind reads the column anew. */
    private static final int DOCUMENTS_PER_CHANGE = 16;

    private static final int LEAST = 64;

    private final int length;
    private volatile int[] ring = new int[0];

    /** How many changes there will have been once the present batch is in the ring. */
    private volatile long begun;

    private volatile long ended;

    RecentChanges(int maxDoc) {
        this.length = Math.max(LEAST, maxDoc / DOCUMENTS_PER_CHANGE);
    }

    long bytes() {
        return (long) Integer.BYTES * ring.length;
    }

    /** Call it once the column has their new values. */
    void add(int[] docs) {
        if (ring.length == 0 && docs.length > 0) {
            ring = new int[length];
        }
        int[] places = ring;
        long first = ended;
        begun = first + docs.length;
        VarHandle.storeStoreFence();
        for (int i = 0, place = (int) (first % length); i < docs.length; i++) {
            places[place] = docs[i];
            place = place + 1 == length ? 0 : place + 1;
        }
        ended = first + docs.length;
    }

    /** How many changes there have been. The column has the values of all those, and every view's changes are among them. */
    public long count() {
        return ended;
    }

    /** Appends the documents of the changes between two {@linkplain #count counts}. Returns false if it has forgotten some. */
    public boolean list(long from, long to, IntArrayList into) {
        if (to - from > length) {
            return false;
        }
        int[] places = ring;
        int first = (int) (from % length);
        int beforeEnd = (int) Math.min(to - from, length - first);
        into.add(places, first, beforeEnd);
        into.add(places, 0, (int) (to - from) - beforeEnd);
        VarHandle.acquireFence();
        return begun - from <= length;
    }
}
