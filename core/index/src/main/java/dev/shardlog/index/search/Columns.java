package dev.shardlog.index.search;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Column;
import dev.shardlog.query.model.Key;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads one column of one segment, for documents in rising order. */
final class Columns {
    /** Stands for the value of a document that has no term. */
    private static final int NO_TERM = -1;

    private final Column column;
    private final @Nullable Key missing;
    private final SortedNumericDocValues numbers;
    private final SortedSetDocValues terms;
    private final TermKeys.@Nullable Table keys;
    private boolean absent;

    /** @param documents about how many will be read, at most */
    Columns(LeafReader segment, String index, Column column, @Nullable Key missing, long documents, TermKeys known)
            throws IOException {
        String field = Schema.scoped(index, column.path());
        boolean isTerms = column.hasTerms() || column.type() == FieldType.BOOLEAN;
        this.column = column;
        this.missing = missing;
        // The index may have gained the field, with another type, since the search was planned.
        this.terms =
                requireNonNullElseGet(isTerms ? segment.getSortedSetDocValues(field) : null, DocValues::emptySortedSet);
        this.numbers = column.mixedIn().contains(index)
                ? MixedNumbers.of(segment, field)
                : requireNonNullElseGet(
                        isTerms ? null : segment.getSortedNumericDocValues(field), DocValues::emptySortedNumeric);
        this.keys = isTerms ? known.of(segment, field, column, terms.getValueCount(), documents) : null;
    }

    /** Booleans are stored as terms, but count as 0 and 1. */
    static Key keyOf(Column column, BytesRef term) {
        String text = term.utf8ToString();
        return column.type() == FieldType.BOOLEAN ? Key.of(text.equals("true") ? 1 : 0) : Key.of(text);
    }

    /** Whether its terms are few enough for {@link #termCount} and {@link #nextTerm}. */
    boolean remembersEveryTerm() {
        return keys != null && terms.getValueCount() <= keys.size();
    }

    int termCount() {
        return Math.toIntExact(terms.getValueCount());
    }

    /** Moves to a document, and tells how many values it has. They come in rising order, and numbers may repeat. */
    int moveTo(int doc) throws IOException {
        absent = !(keys != null ? terms.advanceExact(doc) : numbers.advanceExact(doc));
        if (absent) {
            return missing == null ? 0 : 1;
        }
        return keys != null ? terms.docValueCount() : numbers.docValueCount();
    }

    /** The next value's number among the segment's terms, or -1 for the value that stands in for a missing one. */
    int nextTerm() throws IOException {
        return absent ? NO_TERM : (int) terms.nextOrd();
    }

    Key keyOf(long term) throws IOException {
        return term == NO_TERM ? requireNonNull(missing) : requireNonNull(keys).keyOf(terms, term);
    }

    Key nextKey() throws IOException {
        if (absent) {
            return keyOf(NO_TERM);
        }
        return keys == null ? Key.of(numbers.nextValue()) : keyOf(terms.nextOrd());
    }

    /** In the form of {@code Values#number}. */
    long nextNumber() throws IOException {
        return absent || keys != null ? nextKey().number() : numbers.nextValue();
    }

    double nextValue() throws IOException {
        return column.valueOf(nextNumber());
    }
}
