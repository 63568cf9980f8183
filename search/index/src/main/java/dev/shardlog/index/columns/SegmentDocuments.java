package dev.shardlog.index.columns;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.sources.Packing;
import dev.shardlog.query.hits.PackedSource;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads one segment's documents as they were at the instant of a view, in any order. Any thread may call. */
public interface SegmentDocuments {
    Document read(int doc) throws IOException;

    /** @param packed if there is one, the document's own source is empty */
    record Stored(Document document, @Nullable PackedSource packed) {}

    /** Leaves its source packed, if it may. */
    default Stored read(int doc, Packing packing) throws IOException {
        return new Stored(read(doc), null);
    }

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
