package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Mapping;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The documents of some shards as they are now. What a store throws is its own trouble, and never a record's. */
public interface Documents {
    /** Stands for a time after every note's expiry, and so for all the documents of a scope. */
    long EVERYTHING = Long.MAX_VALUE;

    @Nullable
    Document find(String scope, String id) throws IOException;

    /**
     * @param now null to delete it
     * @param existed false only if there is surely no such document yet
     */
    void put(int shard, Mapping mapping, String id, @Nullable Document now, boolean existed);

    /** Removes a shard's documents of one scope: {@link #EVERYTHING}, or the {@link Notes} that expire before a time. */
    void purge(int shard, String scope, long beforeMicros) throws IOException;

    /** Whether a shard has as many documents as it may. The answer must depend on the shard's log alone. */
    boolean isFull(int shard);
}
