package dev.shardlog.index.postings;

import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Postings that have no offsets and no payloads. */
public abstract class PlainPostings extends PostingsEnum {
    @Override
    public final int startOffset() {
        return -1;
    }

    @Override
    public final int endOffset() {
        return -1;
    }

    @Override
    public final @Nullable BytesRef getPayload() {
        return null;
    }
}
