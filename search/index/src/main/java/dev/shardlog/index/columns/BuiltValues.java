package dev.shardlog.index.columns;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/** The values of a field as its segment was built, in the files. A keyword's are its ordinals. */
public record BuiltValues(LeafReader segment, String field, Form form) implements ValueSource {
    public enum Form {
        NUMBERS,
        TERMS,

        /** The lengths of a text, as Lucene encodes them: from 0 to 255. */
        NORMS;

        public static Form of(boolean hasTerms) {
            return hasTerms ? TERMS : NUMBERS;
        }
    }

    /** It reads them all. */
    public Census census() throws IOException {
        return Census.of(segment.maxDoc(), this);
    }

    int termCount() throws IOException {
        SortedSetDocValues terms = form == Form.TERMS ? segment.getSortedSetDocValues(field) : null;
        return terms == null ? 0 : Math.toIntExact(terms.getValueCount());
    }

    /** In the order of the documents. There are none if the segment lacks the field, or has it in another form. */
    @Override
    public void forEach(Sink sink) throws IOException {
        Cursor cursor = new Cursor();
        Entries entries = new Entries();
        for (int doc = cursor.docs.nextDoc(); doc != NO_MORE_DOCS; doc = cursor.docs.nextDoc()) {
            entries.size = 0;
            cursor.append(doc, entries);
            sink.accept(doc, entries.values, entries.size);
        }
    }

    /** One thread's place in them, which only goes forward. */
    final class Cursor {
        private final @Nullable SortedNumericDocValues numbers =
                form == Form.NUMBERS ? segment.getSortedNumericDocValues(field) : null;
        private final @Nullable SortedSetDocValues terms =
                form == Form.TERMS ? segment.getSortedSetDocValues(field) : null;
        private final @Nullable NumericDocValues norms = form == Form.NORMS ? segment.getNormValues(field) : null;
        private final DocIdSetIterator docs =
                numbers != null ? numbers : terms != null ? terms : norms != null ? norms : DocIdSetIterator.empty();

        Cursor() throws IOException {}

        boolean hasPassed(int doc) {
            return docs.docID() >= doc;
        }

        /** Like {@link Cells#read}. */
        int read(int[] wanted, int from, int to, Entries into) throws IOException {
            into.size = 0;
            int next = from;
            for (; next < to && into.size < Cells.MOST_ENTRIES; next++) {
                int doc = wanted[next];
                if (numbers != null
                        ? numbers.advanceExact(doc)
                        : terms != null ? terms.advanceExact(doc) : norms != null && norms.advanceExact(doc)) {
                    append(doc, into);
                }
            }
            return next;
        }

        private void append(int doc, Entries into) throws IOException {
            if (numbers != null) {
                for (int left = numbers.docValueCount(); left > 0; left--) {
                    into.add(doc, numbers.nextValue());
                }
            } else if (terms != null) {
                for (int left = terms.docValueCount(); left > 0; left--) {
                    into.add(doc, terms.nextOrd());
                }
            } else if (norms != null) {
                into.add(doc, norms.longValue() & 0xff);
            }
        }
    }
}
