package dev.shardlog.documents.writes;

import java.io.IOException;

/** A document as a store finds it, before its text is read. It is valid until the store next changes. */
public interface StoredDocument {
    long version();

    long seqNo();

    /** See {@link Cut}. */
    byte[] skeleton();

    /** The length of {@link Cut#text}. */
    int textBytes();

    /** Reads the text too. */
    Document whole() throws IOException;
}
