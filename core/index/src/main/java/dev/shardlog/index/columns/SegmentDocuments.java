package dev.shardlog.index.columns;

import dev.shardlog.documents.writes.Document;
import java.io.IOException;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Reads one segment's documents as they were at the instant of a view, in any order. Any thread may call. */
public interface SegmentDocuments {
    /** A document as its segment was built with it: the bytes of its row, and its text. Neither may be changed. */
    record Unpacked(byte[] row, byte[] text) {
        public long bytes() {
            return (long) row.length + text.length;
        }
    }

    /** May spare reading one document from its file. */
    interface Keeper {
        /** Null if it is not worth keeping. */
        @Nullable
        Unpacked find(IOSupplier<Unpacked> unpack) throws IOException;
    }

    Document read(int doc) throws IOException;

    default Document read(int doc, Keeper keeper) throws IOException {
        return read(doc);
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
