package dev.shardlog.indexer;

import dev.shardlog.search.Document;
import dev.shardlog.search.Mapping;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one refresh puts into Lucene: the last state of each document that changed since the refresh before.
 *
 * @param changes by key
 * @param positions how far each of the partition's shards had been applied
 */
record Batch(Map<String, Change> changes, long[] positions) {
    /**
     * @param document null if it was deleted
     * @param replaces whether Lucene holds an earlier version, or will before this one reaches it
     */
    record Change(int shard, Mapping mapping, @Nullable Document document, boolean replaces) {
        private static final long OVERHEAD_BYTES = 256;

        long bytes() {
            return OVERHEAD_BYTES + (document == null ? 0 : document.source().length);
        }
    }
}
