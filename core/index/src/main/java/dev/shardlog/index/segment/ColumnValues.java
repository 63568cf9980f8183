package dev.shardlog.index.segment;

import java.io.IOException;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.ArrayUtil;

/** One pass over a {@link DraftColumn}, as doc values. */
final class ColumnValues extends SortedNumericDocValues {
    /** Turns one document's values, in place, into those to be stored, and returns how many there are. */
    interface Shape {
        int apply(long[] values, int count);
    }

    private final DraftColumn column;
    private final Shape shape;
    private long[] values = new long[1];
    private int run = -1;
    private int doc = -1;
    private int count;
    private int next;

    ColumnValues(DraftColumn column, Shape shape) {
        this.column = column;
        this.shape = shape;
    }

    @Override
    public int nextDoc() {
        if (++run >= column.runs()) {
            doc = NO_MORE_DOCS;
            return doc;
        }
        int start = column.start(run);
        int given = column.end(run) - start;
        values = ArrayUtil.growNoCopy(values, given);
        for (int i = 0; i < given; i++) {
            values[i] = column.value(start + i);
        }
        count = shape.apply(values, given);
        next = 0;
        doc = column.doc(run);
        return doc;
    }

    @Override
    public int docValueCount() {
        return count;
    }

    @Override
    public long nextValue() {
        return values[next++];
    }

    @Override
    public int docID() {
        return doc;
    }

    @Override
    public int advance(int target) throws IOException {
        return slowAdvance(target);
    }

    @Override
    public boolean advanceExact(int target) {
        throw DraftReader.onlyInOrder();
    }

    @Override
    public long cost() {
        return column.runs();
    }
}
