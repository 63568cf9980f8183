package dev.shardlog.index.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.lucene.util.IOSupplier;

/**
 * The building of one segment, for any thread. The store counts on its result being {@linkplain IndexStore#install installed},
 * or else on being closed.
 *
 * @param fields about how many Lucene fields it will have in memory
 * @param heapBytes about the most that the words and values which it indexes take meanwhile
 * @param build gives the caller one reference to the segment
 */
public record SegmentJob(long fields, long heapBytes, IOSupplier<StoredSegment> build) {
    /** Runs them on all cores, if their fields fit the heap together. */
    static List<StoredSegment> runAll(List<SegmentJob> jobs, long mostFields) throws IOException {
        boolean together = jobs.stream().mapToLong(SegmentJob::fields).sum() <= mostFields;
        try {
            return (together ? jobs.parallelStream() : jobs.stream())
                    .map(SegmentJob::run)
                    .toList();
        } catch (UncheckedIOException failed) {
            throw failed.getCause();
        }
    }

    private StoredSegment run() {
        try {
            return build.get();
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }
}
