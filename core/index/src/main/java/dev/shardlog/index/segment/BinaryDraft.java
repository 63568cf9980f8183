package dev.shardlog.index.segment;

import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.Counter;

/** A column with one string of bytes for every document. */
public final class BinaryDraft implements DraftField {
    private final Counter memory;
    private final List<byte[]> values = new ArrayList<>();

    BinaryDraft(Counter memory) {
        this.memory = memory;
    }

    public void add(int doc, byte[] value) {
        Invariants.require(doc == values.size(), "every document has one binary value");
        values.add(value);
        memory.addAndGet(value.length);
    }

    @Override
    public Layout layout() {
        return new Layout(IndexOptions.NONE, DocValuesType.BINARY, false);
    }

    BinaryDocValues column() {
        return new BinaryDocValues() {
            private int doc = -1;

            @Override
            public BytesRef binaryValue() {
                return new BytesRef(values.get(doc));
            }

            @Override
            public int docID() {
                return doc;
            }

            @Override
            public int nextDoc() throws IOException {
                return advance(doc + 1);
            }

            @Override
            public int advance(int target) {
                doc = target < values.size() ? target : NO_MORE_DOCS;
                return doc;
            }

            @Override
            public boolean advanceExact(int target) {
                return advance(target) == target;
            }

            @Override
            public long cost() {
                return values.size();
            }
        };
    }
}
