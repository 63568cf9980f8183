package dev.shardlog.index.columns;

import dev.shardlog.documents.writes.Document;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads one segment's documents, in any order. Any thread may call. */
public interface Documents {
    /** @param livePart what {@link LiveColumns#setLivePart} had given the document at the instant of a view */
    Document read(int doc, @Nullable Object livePart) throws IOException;

    String id(int doc) throws IOException;
}
