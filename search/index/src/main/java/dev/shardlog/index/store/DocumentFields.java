package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Field;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.document.Field.Store;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * What one document gives to Lucene's writer. A document may have millions of values, and Lucene's object for one takes over a
 * hundred bytes, so each is made only when it is read.
 */
final class DocumentFields implements Iterable<IndexableField> {
    private enum Kind {
        KEYWORD,
        TERM,
        KEYWORD_COLUMN,
        NUMBER_COLUMN,
        POINT
    }

    private final List<IndexableField> made = new ArrayList<>();
    private final List<String> names = new ArrayList<>();
    private final List<Kind> kinds = new ArrayList<>();

    /** A number, or where a term lies: {@code | start: 32 | length: 32 |}. */
    private final LongArrayList values = new LongArrayList();

    private final BytesRefBuilder terms = new BytesRefBuilder();

    void add(IndexableField field) {
        made.add(field);
    }

    void addKeyword(String name, Field field, String term) {
        if (field.indexed() || field.docValues()) {
            BytesRef bytes = new BytesRef(term);
            Kind kind = !field.indexed() ? Kind.KEYWORD_COLUMN : field.docValues() ? Kind.KEYWORD : Kind.TERM;
            add(name, kind, ((long) terms.length() << Integer.SIZE) | bytes.length);
            terms.append(bytes);
        }
    }

    void addNumber(String name, Field field, long value) {
        if (field.indexed() || field.docValues()) {
            add(name, field.docValues() ? Kind.NUMBER_COLUMN : Kind.POINT, value);
        }
    }

    private void add(String name, Kind kind, long value) {
        names.add(name);
        kinds.add(kind);
        values.add(value);
    }

    void clear() {
        made.clear();
        names.clear();
        kinds.clear();
        values.clear();
        terms.clear();
    }

    private IndexableField valueAt(int place) {
        String name = names.get(place);
        long value = values.get(place);
        return switch (kinds.get(place)) {
            case KEYWORD -> new KeywordField(name, termAt(value), Store.NO);
            case TERM -> new StringField(name, termAt(value), Store.NO);
            case KEYWORD_COLUMN -> new SortedSetDocValuesField(name, termAt(value));
            case NUMBER_COLUMN -> new SortedNumericDocValuesField(name, value);
            case POINT -> new LongPoint(name, value);
        };
    }

    private BytesRef termAt(long place) {
        return new BytesRef(terms.bytes(), (int) (place >>> Integer.SIZE), (int) place);
    }

    @Override
    public Iterator<IndexableField> iterator() {
        return new Iterator<>() {
            private int next;

            @Override
            public boolean hasNext() {
                return next < made.size() + names.size();
            }

            @Override
            public IndexableField next() {
                int place = next++;
                return place < made.size() ? made.get(place) : valueAt(place - made.size());
            }
        };
    }
}
