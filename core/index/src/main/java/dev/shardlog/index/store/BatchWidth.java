package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Mapping;
import java.util.HashMap;
import java.util.Map;

/** About how many Lucene fields a batch's documents have at most, known without reading them. */
final class BatchWidth {
    /** A dynamic string or number may be two. */
    private static final int PER_MAPPED_FIELD = 2;

    private static final int LEAST_SOURCE_BYTES = 4;

    private final long most;
    private final Map<String, long[]> byIndex = new HashMap<>();
    private long fields;

    /** A field costs as much to write for one document as for many, so batches are as wide as the heap allows. One index never fills one. */
    BatchWidth(long mostFieldsInMerge) {
        this.most = Math.max(PER_MAPPED_FIELD * Mapping.MAX_FIELDS + 1_000, mostFieldsInMerge);
    }

    void add(Mapping mapping, int sourceBytes) {
        long[] ofIndex = byIndex.computeIfAbsent(mapping.index(), first -> new long[1]);
        long more = Math.min(
                sourceBytes / LEAST_SOURCE_BYTES,
                (long) PER_MAPPED_FIELD * mapping.fields().size() - ofIndex[0]);
        ofIndex[0] += more;
        fields += more;
    }

    boolean isFull() {
        return fields >= most;
    }

    long fields() {
        return fields;
    }
}
