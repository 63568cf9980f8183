package dev.shardlog.index.matching;

import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.columns.Ranges;
import dev.shardlog.index.columns.ValueSource;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.internal.hppc.IntArrayList;

/**
 * The documents of a column as it was built, grouped by ranges of their values. It finds a rare number, such as a product's
 * code, without reading the column. Segments have no points, which every merge would pay for and every change would spoil.
 */
final class ValueIndex {
    private static final int ENTRIES_PER_GROUP = 256;

    private record CacheKey(String field) {}

    /** Group {@code g} has the values from {@code lowest[g]} to below the next one's, and the documents from {@code starts[g]}. */
    private final long[] lowest;

    private final int[] starts;
    private final int[] docs;

    static ValueIndex of(SearchedSegment segment, String field) throws IOException {
        return segment.cached(
                new CacheKey(field),
                () -> new ValueIndex(ValueSource.of(segment.reader(), field)),
                index -> 4L * index.docs.length + 12L * index.starts.length);
    }

    private ValueIndex(ValueSource source) throws IOException {
        Entries all = new Entries();
        source.forEach((doc, values, count) -> {
            for (int i = 0; i < count; i++) {
                all.add(doc, values[i]);
            }
        });
        // A value that is drawn gets a group to itself, so that a common one does not hide its neighbours.
        this.lowest = LongStream.concat(
                        LongStream.of(Long.MIN_VALUE),
                        IntStream.range(0, all.size / ENTRIES_PER_GROUP)
                                .mapToLong(i -> all.values[i * ENTRIES_PER_GROUP])
                                .flatMap(value -> LongStream.of(value, value + 1)))
                .sorted()
                .distinct()
                .toArray();
        this.starts = new int[lowest.length + 1];
        this.docs = new int[all.size];
        for (int i = 0; i < all.size; i++) {
            int group = groupOf(all.values[i]);
            all.values[i] = group;
            starts[group]++;
        }
        for (int group = 1; group < starts.length; group++) {
            starts[group] += starts[group - 1];
        }
        for (int i = all.size - 1; i >= 0; i--) {
            docs[--starts[(int) all.values[i]]] = all.docs[i];
        }
    }

    private int groupOf(long value) {
        int place = Arrays.binarySearch(lowest, value);
        return place < 0 ? ~place - 1 : place;
    }

    /** Every document that was built with a value in the ranges, and some others. */
    DocSet candidates(Ranges ranges, int maxDoc) {
        IntArrayList found = new IntArrayList();
        int done = 0;
        for (int i = 0; i < ranges.froms().length; i++) {
            int from = Math.max(done, starts[groupOf(ranges.froms()[i])]);
            done = starts[groupOf(ranges.tos()[i]) + 1];
            found.add(docs, from, done - from);
        }
        return DocSet.grow(DocSet.Listed.EMPTY, found.toArray(), maxDoc);
    }
}
