package dev.shardlog.index.columns;

import java.util.ArrayDeque;
import org.apache.lucene.util.ArrayUtil;

/** Pairs of a document and one of its values. Documents rise, and so do each one's values. Whoever is given it may overwrite it. */
public final class Entries {
    private static final int MOST_IDLE = 4;
    private static final int LARGEST_IDLE = 8192;

    /** A search reads a few columns of dozens of segments, and new arrays for each would flush the processor's cache. */
    private static final ThreadLocal<ArrayDeque<Entries>> IDLE = ThreadLocal.withInitial(ArrayDeque::new);

    public int size;
    public int[] docs = new int[0];
    public long[] values = new long[0];

    /** Empty ones, which are best {@linkplain #giveBack given back}. */
    static Entries borrow() {
        Entries idle = IDLE.get().pollLast();
        return idle != null ? idle : new Entries();
    }

    void giveBack() {
        ArrayDeque<Entries> idle = IDLE.get();
        if (idle.size() < MOST_IDLE && docs.length <= LARGEST_IDLE) {
            size = 0;
            idle.addLast(this);
        }
    }

    public void reserve(int count) {
        if (docs.length < count) {
            docs = ArrayUtil.grow(docs, count);
            values = ArrayUtil.growExact(values, docs.length);
        }
    }

    public void add(int doc, long value) {
        reserve(size + 1);
        docs[size] = doc;
        values[size++] = value;
    }

    /** Appends some of another's pairs. */
    public void addAll(Entries other, int from, int to) {
        reserve(size + to - from);
        System.arraycopy(other.docs, from, docs, size, to - from);
        System.arraycopy(other.values, from, values, size, to - from);
        size += to - from;
    }
}
