package dev.shardlog.index.columns;

import dev.shardlog.documents.writes.Document;
import java.io.IOException;

/** Reads one segment's documents as they were at the instant of a view, in any order. Any thread may call. */
public interface SegmentDocuments {
    Document read(int doc) throws IOException;

    /** Its source is empty, which saves decompressing it. */
    Document withoutSource(int doc) throws IOException;

    /** The size of the segment's files. */
    default long fileBytes() {
        return 0;
    }

    /** The most heap that only this keeps by now: the rows that later changes have replaced. */
    default long outdatedBytes() {
        return 0;
    }

    default String id(int doc) throws IOException {
        return withoutSource(doc).id();
    }
}
