package dev.shardlog.index.columns;

import org.apache.lucene.util.ArrayUtil;

/** Pairs of a document and one of its values. Documents rise, and so do each one's values. Whoever is given it may overwrite it. */
public final class Entries {
    public int size;
    public int[] docs = new int[0];
    public long[] values = new long[0];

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
