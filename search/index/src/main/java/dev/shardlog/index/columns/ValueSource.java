package dev.shardlog.index.columns;

import java.io.IOException;

/** The values of a field, which can be gone through more than once. */
public interface ValueSource {
    /** Takes the rising values of a document that has some. */
    interface Sink {
        void accept(int doc, long[] values, int count) throws IOException;
    }

    void forEach(Sink sink) throws IOException;
}
