package dev.shardlog.indexer.query;

import static java.util.Objects.requireNonNull;

import dev.shardlog.indexer.store.Schema;
import dev.shardlog.search.query.Column;
import dev.shardlog.search.query.Key;
import dev.shardlog.search.values.FieldType;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads one column for documents in rising order, across segments. */
final class Columns {
    /** This many of a segment's terms are remembered by number, at most. */
    private static final int MAX_REMEMBERED_TERMS = 1 << 16;

    /** Takes the next of a document's values. */
    interface Reader {
        void readOne(Columns values, int doc) throws IOException;
    }

    private final List<LeafReaderContext> leaves;
    private final String field;
    private final Column column;
    private final @Nullable Key missing;
    private final long toRemember;
    private SortedNumericDocValues numbers = DocValues.emptySortedNumeric();
    private SortedSetDocValues terms = DocValues.emptySortedSet();
    private @Nullable Key[] remembered = new Key[0];
    private int base;
    private int end;
    private boolean absent;

    Columns(List<LeafReaderContext> leaves, String index, Column column, @Nullable Key missing, long documents) {
        // A small bucket must not pay for a large table.
        this.toRemember = Math.min(MAX_REMEMBERED_TERMS, 8 * documents);
        this.leaves = leaves;
        this.field = Schema.scoped(index, column.path());
        this.column = column;
        this.missing = missing;
    }

    /** Booleans are stored as terms, but count as 0 and 1. */
    static Key keyOf(Column column, BytesRef term) {
        String text = term.utf8ToString();
        return column.type() == FieldType.BOOLEAN ? Key.of(text.equals("true") ? 1 : 0) : Key.of(text);
    }

    /** Moves to a document, and tells how many values it has. They come in rising order, and numbers may repeat. */
    int moveTo(int doc) throws IOException {
        if (doc >= end) {
            open(leaves.get(ReaderUtil.subIndex(doc, leaves)));
        }
        absent = !(isTerms() ? terms.advanceExact(doc - base) : numbers.advanceExact(doc - base));
        if (absent) {
            return missing == null ? 0 : 1;
        }
        return isTerms() ? terms.docValueCount() : numbers.docValueCount();
    }

    Key nextKey() throws IOException {
        if (absent) {
            return requireNonNull(missing);
        }
        if (!isTerms()) {
            return Key.of(numbers.nextValue());
        }
        long ord = terms.nextOrd();
        Key key = ord < remembered.length ? remembered[(int) ord] : null;
        if (key == null) {
            key = keyOf(column, terms.lookupOrd(ord));
            if (ord < remembered.length) {
                remembered[(int) ord] = key;
            }
        }
        return key;
    }

    double nextValue() throws IOException {
        return column.valueOf(absent || isTerms() ? nextKey().number() : numbers.nextValue());
    }

    private void open(LeafReaderContext leaf) throws IOException {
        base = leaf.docBase;
        end = base + leaf.reader().maxDoc();
        // The index may have gained the field, with another type, since the search was planned.
        if (isTerms()) {
            terms = Objects.requireNonNullElseGet(
                    leaf.reader().getSortedSetDocValues(field), DocValues::emptySortedSet);
            remembered = new Key[(int) Math.min(terms.getValueCount(), toRemember)];
        } else {
            numbers = Objects.requireNonNullElseGet(
                    leaf.reader().getSortedNumericDocValues(field), DocValues::emptySortedNumeric);
        }
    }

    private boolean isTerms() {
        return column.hasTerms() || column.type() == FieldType.BOOLEAN;
    }
}
