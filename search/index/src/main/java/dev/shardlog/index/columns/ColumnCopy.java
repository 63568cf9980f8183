package dev.shardlog.index.columns;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/**
 * A column at the instant of a view, as Lucene's doc values: a keyword's terms are those in use, numbered in their order. It holds
 * nothing for each value, since lists may have billions. Each pass over it reads the column again.
 */
final class ColumnCopy {
    private static final int BATCH = 512;

    /** The {@link Entries} of so many are used again. */
    private static final int BATCH_VALUES = 4096;

    /** For each term: its ordinal, its number, and where its postings begin. */
    private static final int BYTES_PER_TERM = Integer.BYTES + Integer.BYTES + Long.BYTES;

    private final View.Leaf leaf;
    private final Column column;

    /** The column's term number for each ordinal, and the reverse. */
    private final int[] termNumbers;

    private final int[] ordinals;

    /** About the most that one takes, with its {@link ColumnPostings}. */
    static long bytesFor(Column column) {
        return !column.hasTerms()
                ? 0
                : (long) BYTES_PER_TERM * column.termCount()
                        + Integer.BYTES
                                * ColumnPostings.heldOf(
                                        column.loadedCells().mostEntries(),
                                        column.segment().maxDoc());
    }

    ColumnCopy(View.Leaf leaf, Column column) throws IOException {
        this.leaf = leaf;
        this.column = column;
        this.termNumbers = column.hasTerms() ? termsInOrder(leaf.read(column)) : new int[0];
        this.ordinals = new int[column.hasTerms() ? column.termCount() : 0];
        for (int ordinal = 0; ordinal < termNumbers.length; ordinal++) {
            ordinals[termNumbers[ordinal]] = ordinal;
        }
    }

    private int[] termsInOrder(ColumnReader reader) throws IOException {
        FixedBitSet used = new FixedBitSet(column.termCount());
        reader.forEach((doc, values, count) -> {
            for (int i = 0; i < count; i++) {
                used.set((int) values[i]);
            }
        });
        List<Integer> added = new ArrayList<>();
        used.forEach(column.builtTerms(), used.length(), 0, added::add);
        added.sort(Comparator.comparing(column::addedTerm));
        int[] ordered = new int[used.cardinality()];
        int size = 0;
        int built = 0;
        for (int i = 0; i <= added.size(); i++) {
            int before = i == added.size() ? column.builtTerms() : ~reader.placeOf(column.addedTerm(added.get(i)));
            for (; built < before; built++) {
                if (used.get(built)) {
                    ordered[size++] = built;
                }
            }
            if (i < added.size()) {
                ordered[size++] = added.get(i);
            }
        }
        return ordered;
    }

    Column column() {
        return column;
    }

    /** Gives each document's ordinals, which do not rise. */
    void forEachOrdinal(ValueSource.Sink sink) throws IOException {
        leaf.read(column).forEach((doc, values, count) -> {
            renumber(values, 0, count);
            sink.accept(doc, values, count);
        });
    }

    private void renumber(long[] values, int from, int to) {
        for (int i = from; i < to; i++) {
            values[i] = ordinals[(int) values[i]];
        }
    }

    SortedNumericDocValues numbers() {
        return new Numbers();
    }

    SortedSetDocValues keywords() {
        return new Keywords();
    }

    private final class Numbers extends SortedNumericDocValues {
        private final ColumnReader reader = leaf.read(column);
        private final int maxDoc = column.segment().maxDoc();
        private final int[] batch = new int[Math.clamp(BATCH_VALUES / Math.max(1, column.usualMostValues()), 1, BATCH)];

        /** The values of some documents, which end before {@code unread}. */
        private final Entries entries = new Entries();

        private int unread;
        private int doc = -1;
        private int first;
        private int next;
        private int end;

        @Override
        public boolean advanceExact(int target) throws IOException {
            if (target != doc) {
                readFrom(target);
                first = DocSet.gallop(entries.docs, end, entries.size, target);
                end = DocSet.gallop(entries.docs, first, entries.size, target + 1);
                doc = target;
                if (column.hasTerms()) {
                    renumber(entries.values, first, end);
                    Arrays.sort(entries.values, first, end);
                }
            }
            next = first;
            return end > first;
        }

        private void readFrom(int target) throws IOException {
            if (target >= unread) {
                Arrays.setAll(batch, i -> target + i);
                entries.size = 0;
                end = 0;
                int count = Math.min(batch.length, maxDoc - target);
                unread = target + reader.readUntil(1, batch, count, read -> entries.addAll(read, 0, read.size));
            }
        }

        @Override
        public int advance(int target) throws IOException {
            for (int from = target; from < maxDoc; from = unread) {
                readFrom(from);
                int place = DocSet.gallop(entries.docs, end, entries.size, from);
                if (place < entries.size) {
                    advanceExact(entries.docs[place]);
                    return doc;
                }
            }
            doc = NO_MORE_DOCS;
            return doc;
        }

        @Override
        public int nextDoc() throws IOException {
            return advance(doc + 1);
        }

        @Override
        public int docID() {
            return doc;
        }

        @Override
        public int docValueCount() {
            return end - first;
        }

        @Override
        public long nextValue() {
            return entries.values[next++];
        }

        @Override
        public long cost() {
            return maxDoc;
        }
    }

    private final class Keywords extends SortedSetDocValues {
        private final Numbers values = new Numbers();
        private final ColumnReader terms = leaf.read(column);

        @Override
        public BytesRef lookupOrd(long ordinal) throws IOException {
            return terms.termOf(termNumbers[(int) ordinal]);
        }

        @Override
        public long getValueCount() {
            return termNumbers.length;
        }

        @Override
        public long nextOrd() {
            return values.nextValue();
        }

        @Override
        public int docValueCount() {
            return values.docValueCount();
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
            return values.advanceExact(target);
        }

        @Override
        public int advance(int target) throws IOException {
            return values.advance(target);
        }

        @Override
        public int nextDoc() throws IOException {
            return values.nextDoc();
        }

        @Override
        public int docID() {
            return values.docID();
        }

        @Override
        public long cost() {
            return values.cost();
        }
    }
}
