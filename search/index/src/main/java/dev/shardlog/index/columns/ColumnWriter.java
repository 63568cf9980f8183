package dev.shardlog.index.columns;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Gathers the changes to one column, and makes them when a view is published. */
final class ColumnWriter {
    /** Looking a term up in the segment takes microseconds, so the first ones that are met are remembered. */
    private static final int REMEMBERED_TERMS = 64;

    /** Added terms are kept until they number this many more than twice those that were in use at the last count. */
    private static final int SPARE_TERMS = 1024;

    /** Up to so many old and new values take less than the changed row, which is counted. */
    private static final int FEW_VALUES = 16;

    /** A new value is in an array that doubles, and then in one of its document. */
    private static final int BYTES_PER_NEW_VALUE = 3 * Long.BYTES;

    private static final long[][] NO_VALUES = {};

    private final Map<String, Integer> termNumbers = new HashMap<>();
    private final CellChanges pending = new CellChanges();

    /** Between {@link #oldValues} and {@link #write}, the values that will take the place of those. */
    private long[][] newValues = NO_VALUES;

    private volatile Column column;
    private volatile boolean indexed;
    private @Nullable SortedSetDocValues builtTerms;
    private int termsInUse;

    private final SegmentColumns segment;
    private long countedBytes;

    /** The changes for which it has {@linkplain #reserve reserved} since the last view. */
    private Census coming;

    /** For the new arrays that those may need, and for their long lists. */
    private long grownBytes;

    private long listBytes;

    ColumnWriter(SegmentColumns segment, Column column) {
        this.segment = segment;
        this.column = column;
        this.coming = new Census(column.segment().maxDoc());
        recount();
    }

    private void recount() {
        long bytes = column.changingBytes() + grownBytes + listBytes;
        segment.root.bytes += bytes - countedBytes;
        countedBytes = bytes;
    }

    /** Any thread may call. */
    Column column() {
        return column;
    }

    /** Whether the field's terms belong in postings too. Any thread may call. */
    boolean isIndexed() {
        return indexed;
    }

    /**
     * Counts the heap that a change will take when it is published, or returns false if that is more than is free. One value can
     * make all the cells eight times as wide, and a short write can replace a long list, which views then keep.
     *
     * @param count how many values the document gets, from {@code least} to {@code greatest}
     */
    boolean reserve(int doc, int count, long least, long greatest, LongSupplier freeBytes) {
        Cells cells = column.loadedCells();
        Census all = new Census(coming.maxDoc);
        all.add(coming);
        all.add(count, least, greatest);
        long grown = cells.fits(all) ? 0 : cells.bytesWith(all);
        long old = cells.mostValuesOf(doc, FEW_VALUES / 2);
        long lists = count + old <= FEW_VALUES ? 0 : (long) BYTES_PER_NEW_VALUE * count + Long.BYTES * old;
        if (grown > grownBytes || lists > 0) {
            if (Math.max(0, grown - grownBytes) + lists > freeBytes.getAsLong()) {
                return false;
            }
            grownBytes = Math.max(grown, grownBytes);
            listBytes += lists;
            recount();
        }
        coming.add(count, least, greatest);
        return true;
    }

    /** Like {@link #reserve}, for terms that may all be new. */
    boolean reserveForTerms(int doc, int count, LongSupplier freeBytes) {
        return reserve(doc, count, 0, (long) column.termCount() + count, freeBytes);
    }

    boolean hasReserved() {
        return grownBytes + listBytes > 0;
    }

    /** Call once the changes that it has reserved for are written, or will not come. */
    void release() {
        coming = new Census(coming.maxDoc);
        grownBytes = 0;
        listBytes = 0;
        recount();
    }

    long[] numbersOf(List<String> terms, boolean inPostings) throws IOException {
        if (inPostings && !indexed) {
            indexed = true;
        }
        long[] numbers = new long[terms.size()];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = numberOf(terms.get(i));
        }
        return numbers.length < 2
                ? numbers
                : Arrays.stream(numbers).sorted().distinct().toArray();
    }

    private int numberOf(String term) throws IOException {
        Integer known = termNumbers.get(term);
        if (known != null) {
            return known;
        }
        if (builtTerms == null) {
            builtTerms = DocValues.getSortedSet(column.segment(), column.field());
        }
        BytesRef bytes = new BytesRef(term);
        int number = column.addedNumberOf(bytes);
        number = number >= 0 ? number : (int) builtTerms.lookupTerm(bytes);
        number = number >= 0 ? number : column.addTerm(bytes);
        recount();
        if (termNumbers.size() < REMEMBERED_TERMS) {
            termNumbers.put(term, number);
        }
        return number;
    }

    private int addedTerms() {
        return column.termCount() - column.builtTerms();
    }

    /** Returns whether it is the first change since the last view. */
    boolean set(int doc, long[] values) {
        boolean first = pending.isEmpty();
        pending.add(doc, values);
        return first;
    }

    /** What {@link #write} will replace. Only now are the cells read, so that their cache misses overlap. */
    OldValues oldValues() {
        CellChanges.Latest latest = pending.take();
        int[] docs = latest.docs();
        long[][] values = latest.values();
        Cells cells = column.loadedCells();
        Object[] old = new Object[docs.length];
        for (int i = 0; i < docs.length; i++) {
            old[i] = cells.get(docs[i]);
        }
        int count = 0;
        for (int i = 0; i < docs.length; i++) {
            if (!Arrays.equals((long[]) old[i], values[i])) {
                values[count] = values[i];
                docs[count] = docs[i];
                old[count++] = old[i];
            }
        }
        newValues = count == docs.length ? values : Arrays.copyOf(values, count);
        return count == docs.length
                ? new OldValues(docs, old)
                : new OldValues(Arrays.copyOf(docs, count), Arrays.copyOf(old, count));
    }

    void write(int[] docs, Revision revision) throws IOException {
        column.write(docs, newValues);
        newValues = NO_VALUES;
        // Counting reads the whole column, so a large one waits longer.
        if (addedTerms() > 2 * termsInUse + SPARE_TERMS + column.segment().maxDoc() / 64) {
            // Older views keep the old column.
            revision.bytes += column.changingBytes();
            forgetUnusedTerms(revision.number);
        }
        release();
    }

    /** A keyword that gets ever new values would otherwise keep them all. Term numbers change, so it takes a new column. */
    private void forgetUnusedTerms(long revision) throws IOException {
        Column old = column;
        Map<Long, Integer> renumbered = new HashMap<>();
        Column fresh =
                new Column(old.built(), (ValueSource) sink -> old.loadedCells().forEach((doc, values, count) -> {
                    for (int i = 0; i < count; i++) {
                        if (values[i] >= old.builtTerms()) {
                            values[i] = old.builtTerms()
                                    + (long) renumbered.computeIfAbsent(values[i], first -> renumbered.size());
                        }
                    }
                    Arrays.sort(values, 0, count);
                    sink.accept(doc, values, count);
                }));
        termNumbers.clear();
        renumbered.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .forEach(entry -> fresh.addTerm(old.addedTerm(entry.getKey().intValue())));
        termsInUse = renumbered.size();
        fresh.succeed(old, revision);
        column = fresh;
    }
}
