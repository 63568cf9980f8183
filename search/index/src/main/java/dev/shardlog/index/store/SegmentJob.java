package dev.shardlog.index.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The building of one segment, for any thread. The store counts on its result being {@linkplain IndexStore#install installed},
 * or else on being closed.
 *
 * @param fields about how many Lucene fields it will have in memory
 * @param heapBytes about the most that its documents, words and values take meanwhile
 * @param fieldsByIndex the parts of {@code fields} that it can do {@link #without}
 * @param withdrawal for {@link DueJobs#withdraw}; only a merge has one
 */
public record SegmentJob(
        long fields,
        long heapBytes,
        Map<String, Width> fieldsByIndex,
        IOFunction<Set<String>, StoredSegment> buildWithout,
        @Nullable IORunnable withdrawal) {
    public SegmentJob(
            long fields,
            long heapBytes,
            Map<String, Width> fieldsByIndex,
            IOFunction<Set<String>, StoredSegment> buildWithout) {
        this(fields, heapBytes, fieldsByIndex, buildWithout, null);
    }

    /** Gives the caller one reference to the segment. */
    public IOSupplier<StoredSegment> build() {
        return () -> buildWithout.apply(Set.of());
    }

    /** The same, with the documents of these indexes {@linkplain Schema#SET_ASIDE set aside}. */
    public SegmentJob without(Set<String> indexes) {
        Map<String, Width> kept = new HashMap<>(fieldsByIndex);
        kept.keySet().removeAll(indexes);
        long freed = indexes.stream()
                .mapToLong(
                        index -> fieldsByIndex.getOrDefault(index, Width.NONE).inBatch())
                .sum();
        return new SegmentJob(fields - freed, heapBytes, kept, more -> {
            Set<String> all = new HashSet<>(indexes);
            all.addAll(more);
            return buildWithout.apply(all);
        });
    }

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
            return build().get();
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }
}
