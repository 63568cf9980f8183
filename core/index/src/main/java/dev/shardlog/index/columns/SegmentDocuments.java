package dev.shardlog.index.columns;

import dev.shardlog.documents.writes.Document;
import java.io.IOException;

/** Reads one segment's documents as they were at the instant of a view, in any order. Any thread may call. */
public interface SegmentDocuments {
    Document read(int doc) throws IOException;

    /** Its source is empty, which saves decompressing it. */
    Document withoutSource(int doc) throws IOException;

    default String id(int doc) throws IOException {
        return withoutSource(doc).id();
    }
}
