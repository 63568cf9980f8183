package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Mapping;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link IndexStore} is opened with.
 *
 * @param shards in rising order, which is that of every array of positions
 * @param mappings by scope, from a state of the metadata that is no older than the files
 * @param seed random, and new each time: the ids of segments come from it
 * @param pendingBytes the heap for documents whose text is not indexed yet
 * @param changedBytes the heap for rows that have changed since they were indexed, and for their columns
 * @param mostFieldsInMerge how many Lucene fields the heap has room to write at once
 * @param mostDocuments in equal shares for the shards
 * @param fieldRoom is asked before the segments of a checkpoint are opened
 */
public record StoreOptions(
        String clusterId,
        List<Integer> shards,
        Function<String, @Nullable Mapping> mappings,
        long seed,
        long pendingBytes,
        long changedBytes,
        long mostFieldsInMerge,
        long mostDocuments,
        FieldRoom fieldRoom) {
    /** The heap for the Lucene fields of segments. */
    public interface FieldRoom {
        FieldRoom ANY = fields -> fields;

        /** How many of so many may be opened. The other segments' documents are {@linkplain Schema#SET_ASIDE set aside}. */
        long admit(long fields) throws IOException;
    }

    /** A search numbers the documents of its segments with 31 bits, and some of them are dead. */
    public static final long MOST_DOCUMENTS = 1_000_000_000;

    private static final long LEAST_BATCH_BYTES = 16 << 20;

    /** For a store that opens whatever its fields. */
    public StoreOptions(
            String clusterId,
            List<Integer> shards,
            Function<String, @Nullable Mapping> mappings,
            long seed,
            long pendingBytes,
            long changedBytes,
            long mostFieldsInMerge,
            long mostDocuments) {
        this(
                clusterId,
                shards,
                mappings,
                seed,
                pendingBytes,
                changedBytes,
                mostFieldsInMerge,
                mostDocuments,
                FieldRoom.ANY);
    }

    /** The heap for the words and values of all the documents that a refresh indexes at once. */
    public long batchBytes() {
        return Math.max(LEAST_BATCH_BYTES, changedBytes / 2);
    }

    long slackBytes() {
        return pendingBytes / 4;
    }
}
