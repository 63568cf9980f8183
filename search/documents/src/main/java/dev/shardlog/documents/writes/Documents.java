package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Mapping;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The documents of some shards as they are now. What a store throws is its own trouble, and never a record's. */
public interface Documents {
    /** Stands for a time after every note's expiry, and so for all the documents of a scope. */
    long EVERYTHING = Long.MAX_VALUE;

    @Nullable
    StoredDocument locate(String scope, String id) throws IOException;

    /** A store keeps one, which learns its fields. */
    default SourceParser parser() {
        return new SourceParser();
    }

    default @Nullable Document find(String scope, String id) throws IOException {
        StoredDocument stored = locate(scope, id);
        return stored == null ? null : stored.whole();
    }

    /**
     * Analyses a source that is about to be {@linkplain #put put}, and returns why it could not be indexed whole, or null. The answer
     * must depend on the source and its fields alone. Documents that are never indexed have no such limit.
     *
     * @param writeBytes those of the write that makes it, which may be a small patch
     * @param strict false if the document is taken in any case, so that only its cost is of interest
     */
    default @Nullable String tryIndexing(Mapping mapping, byte[] source, int writeBytes, boolean strict) {
        return null;
    }

    /** Whether the values that a patch of this size changes are so cheap to index that their document need not be tried again. */
    default boolean isLight(Mapping mapping, Amendment amendment, int patchBytes) throws IOException {
        return true;
    }

    /** @param now null to delete it */
    void put(int shard, Mapping mapping, String id, @Nullable Document now) throws IOException;

    /** Gives a document that exists another {@linkplain Cut skeleton}, for the same text. */
    void amend(Mapping mapping, String id, long version, long seqNo, Amendment amendment) throws IOException;

    /** Removes a shard's documents of one scope: {@link #EVERYTHING}, or the {@link Notes} that expire before a time. */
    void purge(int shard, String scope, long beforeMicros) throws IOException;

    /** Whether a shard has as many documents as it may. The answer must depend on the shard's log alone. */
    boolean isFull(int shard);
}
