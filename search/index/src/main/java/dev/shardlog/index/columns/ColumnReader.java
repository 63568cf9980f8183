package dev.shardlog.index.columns;

import static java.util.Objects.requireNonNull;

import dev.shardlog.query.reads.RejectionFinder.Cursor;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/** One thread's reader of a column, as it was at the instant of a view. */
public final class ColumnReader {
    /** A batch stays in the processor's nearest cache. */
    private static final int BATCH = 512;

    /** The processor waits for the values of fewer documents all at once. */
    private static final int WORTH_A_SKETCH = 32;

    private final Column column;
    private final Undo undo;

    private @Nullable SortedSetDocValues builtTerms;
    private BuiltValues.@Nullable Cursor files;

    ColumnReader(Column column, Revision view) {
        this.column = column;
        this.undo = new Undo(column, view);
    }

    public Column column() {
        return column;
    }

    /** Gives the values of some rising documents, in batches that divide no document's. Each lasts for its call. */
    public void read(int[] docs, int count, IOConsumer<Entries> batches) throws IOException {
        var _ = readUntil(count, docs, count, batches);
    }

    /** The same, but only until it has read so many of them. Returns how many it has. */
    int readUntil(int enough, int[] docs, int count, IOConsumer<Entries> batches) throws IOException {
        Entries entries = Entries.borrow();
        int from = 0;
        while (from < enough) {
            int to = readNow(docs, from, Math.min(count, from + BATCH), entries);
            List<OldValues> patches = undo.afterReading();
            for (int i = patches.size() - 1; i >= 0; i--) {
                entries = putBack(patches.get(i), docs, from, to, entries);
            }
            from = to;
            batches.accept(entries);
        }
        entries.giveBack();
        return from;
    }

    /** Keeps the documents of a rising list that have a value in one or more ranges, and returns how many they are. */
    public int select(int[] docs, int count, Ranges ranges) throws IOException {
        Sketch sketch = count < WORTH_A_SKETCH ? null : sketch();
        long[] tos = ranges.tos();
        if (sketch != null && tos.length == 1) {
            return sketch.select(
                    docs, count, ranges.froms()[0], tos[0], (unsure, size) -> selectByValues(unsure, size, ranges));
        }
        return selectByValues(
                docs,
                sketch == null ? count : sketch.narrow(docs, count, ranges.froms()[0], tos[tos.length - 1]),
                ranges);
    }

    private int selectByValues(int[] docs, int left, Ranges ranges) throws IOException {
        int[] kept = {0};
        read(docs, left, entries -> kept[0] = ranges.select(entries, docs, kept[0]));
        return kept[0];
    }

    /** Null unless it is far less to read than the values. */
    public @Nullable Sketch sketch() {
        Cells cells = column.cells();
        return cells == null ? null : cells.sketch(undo);
    }

    /** Gives the values of every document that has some. */
    void forEach(ValueSource.Sink sink) throws IOException {
        int maxDoc = column.segment().maxDoc();
        for (int base = 0; base < maxDoc; base += BATCH) {
            int[] docs = IntStream.range(base, Math.min(maxDoc, base + BATCH)).toArray();
            read(docs, docs.length, batch -> {
                for (int from = 0, to = 0; from < batch.size; from = to) {
                    while (to < batch.size && batch.docs[to] == batch.docs[from]) {
                        to++;
                    }
                    System.arraycopy(batch.values, from, batch.values, 0, to - from);
                    sink.accept(batch.docs[from], batch.values, to - from);
                }
            });
        }
    }

    private int readNow(int[] docs, int from, int to, Entries entries) throws IOException {
        Cells cells = column.cells();
        if (cells != null) {
            return cells.read(docs, from, to, entries);
        }
        if (files == null || files.hasPassed(docs[from])) {
            files = column.built().new Cursor();
        }
        column.noteFileReads(to - from);
        return files.read(docs, from, to, entries);
    }

    /**
     * Clears the bits of the documents that have no value in some ranges, or returns false if it has no quick way.
     *
     * @param before a copy of the words, whose first bit stands for {@code base}
     */
    public boolean retain(long[] words, long[] before, int base, int count, Ranges ranges) {
        Cells cells = column.cells();
        if (cells == null || !cells.isPlain() || ranges.froms().length != 1) {
            return false;
        }
        cells.retain(words, base, count, ranges.froms()[0], ranges.tos()[0]);
        putBack(words, before, base, count, ranges);
        return true;
    }

    /**
     * The documents that have a value in some ranges by now, if those are {@linkplain HotRanges hot}. A copy needs {@link #putBack}.
     *
     * @param documents how many the caller will otherwise check
     */
    public @Nullable FixedBitSet hotBits(Ranges ranges, int documents) {
        HotRanges hot = ranges.froms().length == 1 ? column.hotRanges() : null;
        FixedBitSet bits = hot == null ? null : hot.bitsOf(ranges.froms()[0], ranges.tos()[0]);
        if (hot != null && bits == null) {
            hot.note(column, ranges.froms()[0], ranges.tos()[0], documents);
        }
        return bits;
    }

    /**
     * Corrects the bits of the documents that have changed since its view. Call it after they have been read.
     *
     * @param before those that may be set; null for all
     */
    public void putBack(long[] words, long @Nullable [] before, int base, int count, Ranges ranges) {
        List<OldValues> patches = undo.afterReading();
        for (int place = patches.size() - 1; place >= 0; place--) {
            OldValues patch = patches.get(place);
            int[] changed = patch.docs();
            for (int i = DocSet.seek(changed, 0, changed.length, base);
                    i < changed.length && (changed[i] - base) / Long.SIZE < count;
                    i++) {
                int word = (changed[i] - base) / Long.SIZE;
                long bit = 1L << changed[i];
                boolean matches = Arrays.stream((long[]) requireNonNull(patch.values()[i]))
                        .anyMatch(value -> ranges.covers(value, value));
                words[word] = (words[word] & ~bit) | (!matches ? 0 : before == null ? bit : before[word] & bit);
            }
        }
    }

    /** Whether {@link #forChanged} may give any. */
    public boolean isBehind() {
        return !undo.afterReading().isEmpty();
    }

    /**
     * Gives the documents of a stretch whose values have changed since its view, in no order, and some of them twice. Call it after
     * reading a structure that follows the column, which may be wrong about just these.
     */
    public void forChanged(int from, int to, IntConsumer docs) {
        List<OldValues> patches = undo.afterReading();
        for (int place = 0; place < patches.size(); place++) {
            int[] changed = patches.get(place).docs();
            for (int i = DocSet.seek(changed, 0, changed.length, from); i < changed.length && changed[i] < to; i++) {
                docs.accept(changed[i]);
            }
        }
    }

    /** Returns the same entries, or others that it has borrowed in exchange. */
    private static Entries putBack(OldValues patch, int[] docs, int from, int to, Entries entries) {
        Entries spare = entries;
        int[] changed = patch.docs();
        int copied = -1;
        for (int i = DocSet.seek(changed, 0, changed.length, docs[from]);
                i < changed.length && changed[i] <= docs[to - 1];
                i++) {
            int doc = changed[i];
            if (Arrays.binarySearch(docs, from, to, doc) < 0) {
                continue;
            }
            if (copied < 0) {
                copied = 0;
                spare = Entries.borrow();
            }
            int first = DocSet.seek(entries.docs, copied, entries.size, doc);
            spare.addAll(entries, copied, first);
            for (long value : (long[]) requireNonNull(patch.values()[i])) {
                spare.add(doc, value);
            }
            copied = DocSet.seek(entries.docs, first, entries.size, doc + 1);
        }
        if (copied >= 0) {
            spare.addAll(entries, copied, entries.size);
            entries.giveBack();
        }
        return spare;
    }

    /** Its bytes last until the next call. */
    public BytesRef termOf(int number) throws IOException {
        return number < column.builtTerms() ? builtTerms().lookupOrd(number) : column.addedTerm(number);
    }

    /** Negative if the column has never had it. */
    public int numberOf(BytesRef term) throws IOException {
        int added = column.addedNumberOf(term);
        return added >= 0 ? added : placeOf(term);
    }

    /** A term's place among those that the segment was built with, in the manner of {@link Arrays#binarySearch}. */
    public int placeOf(BytesRef term) throws IOException {
        return column.builtTerms() == 0 ? -1 : (int) builtTerms().lookupTerm(term);
    }

    private SortedSetDocValues builtTerms() throws IOException {
        if (builtTerms == null) {
            builtTerms = DocValues.getSortedSet(column.segment(), column.field());
        }
        return builtTerms;
    }
}
