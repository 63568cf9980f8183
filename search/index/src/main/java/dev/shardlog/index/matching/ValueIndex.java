package dev.shardlog.index.matching;

import dev.shardlog.index.columns.BuiltValues;
import dev.shardlog.index.columns.Census;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.columns.Ranges;
import dev.shardlog.index.columns.ValueSource;
import java.io.IOException;
import java.util.stream.LongStream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a column as it was built, grouped by ranges of their values. It finds a rare number, such as a product's
 * code, without reading the column. Segments have no points, which every merge would pay for and every change would spoil.
 */
final class ValueIndex {
    private static final int ENTRIES_PER_GROUP = 256;

    /** Building one takes about as long as reading the column this many times. */
    private static final int SCANS_PER_BUILD = 16;

    private static final int MOST_LISTED = 1 << 16;

    private record CacheKey(String field, BuiltValues.Form form) {}

    private interface Entry {
        void accept(int doc, long value);
    }

    /** Group {@code g} has the values from {@code lowest[g]} to below the next one's, and the documents from {@code starts[g]}. */
    private final long[] lowest;

    private final int[] starts;
    private final int[] docs;

    /** Null until it has been missed often enough. */
    static @Nullable ValueIndex of(SearchedSegment segment, BuiltValues values) throws IOException {
        return segment.onDemand(
                new CacheKey(values.field(), values.form()),
                1,
                SCANS_PER_BUILD,
                values,
                ValueIndex::bytesToBuild,
                census -> new ValueIndex(values),
                index -> 4L * index.docs.length + 12L * index.starts.length);
    }

    /** A document's number for each value, and half a byte for the groups while they are sorted. */
    private static long bytesToBuild(Census census) {
        return census.entries() > ArrayUtil.MAX_ARRAY_LENGTH
                ? Census.BOUNDLESS
                : Integer.BYTES * census.entries() + census.entries() / 2;
    }

    private ValueIndex(ValueSource source) throws IOException {
        // A value that is drawn gets a group to itself, so that a common one does not hide its neighbours.
        LongStream.Builder drawn = LongStream.builder().add(Long.MIN_VALUE);
        int[] entries = new int[1];
        forEach(source, (doc, value) -> {
            if (++entries[0] % ENTRIES_PER_GROUP == 0) {
                drawn.add(value).add(value + 1);
            }
        });
        this.lowest = drawn.build().sorted().distinct().toArray();
        this.starts = new int[lowest.length + 1];
        this.docs = new int[entries[0]];
        forEach(source, (doc, value) -> starts[groupOf(value)]++);
        for (int group = 1; group < starts.length; group++) {
            starts[group] += starts[group - 1];
        }
        forEach(source, (doc, value) -> docs[--starts[groupOf(value)]] = doc);
    }

    private static void forEach(ValueSource source, Entry each) throws IOException {
        source.forEach((doc, values, count) -> {
            for (int i = 0; i < count; i++) {
                each.accept(doc, values[i]);
            }
        });
    }

    private int groupOf(long value) {
        int group = 0;
        // Unlike the library's search, this one compiles without branches.
        for (int left = lowest.length; left > 1; left -= left / 2) {
            group += lowest[group + left / 2] <= value ? left / 2 : 0;
        }
        return group;
    }

    /** Every document that was built with a value in the ranges, and some others. */
    DocSet candidates(Ranges ranges, int maxDoc) {
        IntArrayList found = new IntArrayList();
        DocSet all = DocSet.Listed.EMPTY;
        int done = 0;
        for (int i = 0; i < ranges.froms().length; i++) {
            int from = Math.max(done, starts[groupOf(ranges.froms()[i])]);
            done = starts[groupOf(ranges.tos()[i]) + 1];
            // With long lists, a few documents can have millions of the values.
            for (; from < done; from += MOST_LISTED) {
                found.add(docs, from, Math.min(MOST_LISTED, done - from));
                if (found.size() >= MOST_LISTED) {
                    all = DocSet.grow(all, found.toArray(), maxDoc);
                    found.clear();
                }
            }
        }
        return DocSet.grow(all, found.toArray(), maxDoc);
    }
}
