package dev.shardlog.index.segment;

import org.apache.lucene.util.Counter;

/** One field's values, document after document. The values of one document are a run. */
final class DraftColumn {
    private final Longs values;

    /** {@code | document: 32 | index of its first value: 32 |} */
    private final Longs runs;

    private int lastDoc = -1;

    DraftColumn(Counter memory) {
        this.values = new Longs(memory);
        this.runs = new Longs(memory);
    }

    /** Documents come in rising order. */
    void add(int doc, long value) {
        if (doc != lastDoc) {
            lastDoc = doc;
            runs.add(pair(doc, values.size()));
        }
        values.add(value);
    }

    int size() {
        return values.size();
    }

    long value(int index) {
        return values.get(index);
    }

    int runs() {
        return runs.size();
    }

    int doc(int run) {
        return high(runs.get(run));
    }

    int start(int run) {
        return (int) runs.get(run);
    }

    int end(int run) {
        return run + 1 < runs.size() ? start(run + 1) : values.size();
    }

    /** Both are at least 0. */
    static long pair(int high, int low) {
        return ((long) high << Integer.SIZE) | low;
    }

    static int high(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }
}
