package dev.shardlog.index.segment;

import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.util.Counter;
import org.apache.lucene.util.SmallFloat;

/** Words with their positions, and each document's length. A value is {@link #begin}, its words, and {@link #end}. */
public final class TextDraft implements DraftField {
    /** Keeps a phrase from matching across two values of an array. */
    private static final int GAP_BETWEEN_VALUES = 100;

    private final TermTable terms;
    private final DraftColumn words;
    private final DraftColumn lengths;
    private int doc = -1;
    private int position;
    private int wordsBefore;

    TextDraft(Counter memory) {
        this.terms = new TermTable(memory);
        this.words = new DraftColumn(memory);
        this.lengths = new DraftColumn(memory);
    }

    public void begin(int of) {
        position = of == doc ? position + GAP_BETWEEN_VALUES : -1;
        doc = of;
        wordsBefore = words.size();
    }

    /** @param step 1, and one more for each stop word since the word before */
    public void word(byte[] bytes, int offset, int length, int step) {
        position += step;
        words.add(doc, DraftColumn.pair(terms.numberOf(bytes, offset, length), position));
    }

    /** @param skipped the stop words after the last word */
    public void end(int skipped) {
        position += skipped;
        lengths.add(doc, words.size() - wordsBefore);
    }

    @Override
    public Layout layout() {
        return new Layout(IndexOptions.DOCS_AND_FREQS_AND_POSITIONS, DocValuesType.NONE, false);
    }

    Terms postings() {
        return new Postings(terms, terms.sorted(), words, true);
    }

    /** As Lucene's similarities encode them. */
    NumericDocValues norms() {
        ColumnValues norms = new ColumnValues(lengths, (values, count) -> {
            long length = 0;
            for (int i = 0; i < count; i++) {
                length += values[i];
            }
            values[0] = SmallFloat.intToByte4((int) length);
            return 1;
        });
        return SortedNumericSelector.wrap(norms, SortedNumericSelector.Type.MIN, SortField.Type.LONG);
    }
}
