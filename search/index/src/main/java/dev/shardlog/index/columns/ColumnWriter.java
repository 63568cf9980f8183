package dev.shardlog.index.columns;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    ColumnWriter(SegmentColumns segment, Column column) {
        this.segment = segment;
        this.column = column;
        recount();
    }

    private void recount() {
        long bytes = column.changingBytes();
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
        recount();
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
