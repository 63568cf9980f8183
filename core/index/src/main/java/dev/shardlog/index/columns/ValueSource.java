package dev.shardlog.index.columns;

import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;

/** The values of a field, which can be gone through more than once. */
public interface ValueSource {
    /** Takes the rising values of a document that has some. */
    interface Sink {
        void accept(int doc, long[] values, int count) throws IOException;
    }

    void forEach(Sink sink) throws IOException;

    /** What a segment was built with, in the order of its documents. A keyword's values are its ordinals. */
    static ValueSource of(LeafReader segment, String field) {
        return sink -> {
            SortedSetDocValues terms = segment.getSortedSetDocValues(field);
            SortedNumericDocValues numbers = segment.getSortedNumericDocValues(field);
            DocIdSetIterator docs = terms != null ? terms : numbers != null ? numbers : DocIdSetIterator.empty();
            long[] values = new long[1];
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                int count = terms != null ? terms.docValueCount() : numbers.docValueCount();
                values = ArrayUtil.grow(values, count);
                for (int i = 0; i < count; i++) {
                    values[i] = terms != null ? terms.nextOrd() : numbers.nextValue();
                }
                sink.accept(doc, values, count);
            }
        };
    }
}
