package dev.shardlog.index.columns;

import dev.shardlog.documents.writes.Document;
import java.io.IOException;

/** Reads one segment's documents as they were at the instant of a view, in any order. Any thread may call. */
public interface Documents {
    Document read(int doc) throws IOException;

    String id(int doc) throws IOException;
}
