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

/** A column at the instant of a view, as Lucene's doc values: a keyword's terms are those in use, numbered in their order. */
final class ColumnCopy {
    private static final int BATCH = 4096;

    private final View.Leaf leaf;
    private final Column column;
    private final Entries entries = new Entries();

    /** The column's term number for each ordinal. */
    private final int[] termNumbers;

    ColumnCopy(View.Leaf leaf, Column column) throws IOException {
        this.leaf = leaf;
        this.column = column;
        ColumnReader reader = leaf.read(column);
        int maxDoc = column.segment().maxDoc();
        int[] docs = new int[BATCH];
        for (int from = 0; from < maxDoc; from += BATCH) {
            int first = from;
            Arrays.setAll(docs, i -> first + i);
            reader.read(docs, Math.min(BATCH, maxDoc - from), batch -> entries.addAll(batch, 0, batch.size));
        }
        this.termNumbers = column.hasTerms() ? termsInOrder(reader) : new int[0];
        if (column.hasTerms()) {
            renumber();
        }
    }

    private int[] termsInOrder(ColumnReader reader) throws IOException {
        FixedBitSet used = new FixedBitSet(column.termCount());
        for (int i = 0; i < entries.size; i++) {
            used.set((int) entries.values[i]);
        }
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

    private void renumber() {
        int[] ordinals = new int[column.termCount()];
        for (int ordinal = 0; ordinal < termNumbers.length; ordinal++) {
            ordinals[termNumbers[ordinal]] = ordinal;
        }
        for (int from = 0, to = 0; from < entries.size; from = to) {
            for (; to < entries.size && entries.docs[to] == entries.docs[from]; to++) {
                entries.values[to] = ordinals[(int) entries.values[to]];
            }
            Arrays.sort(entries.values, from, to);
        }
    }

    Column column() {
        return column;
    }

    Entries entries() {
        return entries;
    }

    SortedNumericDocValues numbers() {
        return new Numbers();
    }

    SortedSetDocValues keywords() {
        return new Keywords();
    }

    private final class Numbers extends SortedNumericDocValues {
        private int doc = -1;
        private int first;
        private int next;
        private int end;

        @Override
        public boolean advanceExact(int target) {
            first = target == doc ? first : startOf(target);
            doc = target;
            next = first;
            end = first;
            while (end < entries.size && entries.docs[end] == doc) {
                end++;
            }
            return end > first;
        }

        private int startOf(int target) {
            return end == entries.size || entries.docs[end] >= target
                    ? end
                    : DocSet.seek(entries.docs, end, entries.size, target);
        }

        @Override
        public int advance(int target) {
            end = startOf(target);
            advanceExact(end == entries.size ? NO_MORE_DOCS : entries.docs[end]);
            return doc;
        }

        @Override
        public int nextDoc() {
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
            return Math.min(entries.size, column.segment().maxDoc());
        }
    }

    private final class Keywords extends SortedSetDocValues {
        private final Numbers ordinals = new Numbers();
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
            return ordinals.nextValue();
        }

        @Override
        public int docValueCount() {
            return ordinals.docValueCount();
        }

        @Override
        public boolean advanceExact(int target) {
            return ordinals.advanceExact(target);
        }

        @Override
        public int advance(int target) {
            return ordinals.advance(target);
        }

        @Override
        public int nextDoc() {
            return ordinals.nextDoc();
        }

        @Override
        public int docID() {
            return ordinals.docID();
        }

        @Override
        public long cost() {
            return ordinals.cost();
        }
    }
}
