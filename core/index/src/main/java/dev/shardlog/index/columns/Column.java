package dev.shardlog.index.columns;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.ref.WeakReference;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * One field of one segment, in memory. A keyword's values are <b>term numbers</b>: first the segment's own ordinals, which
 * have the order of their terms, and then, in no order, the terms that changes have added.
 *
 * <p>A {@link ColumnWriter} may change it, and a {@link ColumnReader} reads it.
 */
public final class Column {
    /** With less than a byte for this many documents, bounds for each block would far outweigh the values. */
    private static final int SPARSE = 16;

    private final LeafReader segment;
    private final String field;
    private final boolean hasTerms;
    private final int builtTerms;
    private final Bounds bounds;
    private volatile Cells cells;
    private volatile DocSet changed = DocSet.Listed.EMPTY;
    private volatile BytesRef[] addedTerms = new BytesRef[0];
    private volatile int addedCount;
    private final Map<BytesRef, Integer> addedNumbers = new ConcurrentHashMap<>();

    /** Views before this revision read the column that this one took the place of. Their chain keeps that alive. */
    private long since;

    private @Nullable WeakReference<Column> predecessor;

    /** Reads what a segment was built with. It is empty if the segment lacks the field, or has it in the other form. */
    public static Column load(LeafReader segment, String field, boolean hasTerms) throws IOException {
        boolean present =
                (hasTerms ? segment.getSortedSetDocValues(field) : segment.getSortedNumericDocValues(field)) != null;
        return new Column(segment, field, hasTerms, present ? ValueSource.of(segment, field) : sink -> {});
    }

    /** The lengths of a text field, as Lucene encodes them: from 0 to 255. */
    public static Column loadNorms(LeafReader segment, String field) throws IOException {
        return new Column(segment, field, false, sink -> {
            NumericDocValues norms = segment.getNormValues(field);
            long[] norm = new long[1];
            while (norms != null && norms.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                norm[0] = norms.longValue() & 0xff;
                sink.accept(norms.docID(), norm, 1);
            }
        });
    }

    Column(LeafReader segment, String field, boolean hasTerms, ValueSource values) throws IOException {
        SortedSetDocValues terms = hasTerms ? segment.getSortedSetDocValues(field) : null;
        this.segment = segment;
        this.field = field;
        this.hasTerms = hasTerms;
        this.builtTerms = terms == null ? 0 : Math.toIntExact(terms.getValueCount());
        this.cells = Cells.of(segment.maxDoc(), values, false);
        this.bounds = new Bounds(segment.maxDoc(), cells.bytes() < segment.maxDoc() / SPARSE);
        cells.forEach(bounds::add);
    }

    public long bytes() {
        return cells.bytes() + bounds.bytes();
    }

    public Bounds bounds() {
        return bounds;
    }

    /** The documents whose values may differ from the segment's own postings. It only grows, so it holds for every view. */
    public DocSet changed() {
        return changed;
    }

    public boolean hasTerms() {
        return hasTerms;
    }

    /** How many term numbers are the segment's own ordinals. */
    public int builtTerms() {
        return builtTerms;
    }

    /** Every term number that a view can meet, if it was taken before this call, is below this. */
    public int termCount() {
        return builtTerms + addedCount;
    }

    BytesRef addedTerm(int number) {
        return addedTerms[number - builtTerms];
    }

    /** Negative unless a change has added it. */
    int addedNumberOf(BytesRef term) {
        return addedNumbers.getOrDefault(term, -1);
    }

    LeafReader segment() {
        return segment;
    }

    String field() {
        return field;
    }

    Cells cells() {
        return cells;
    }

    Column asOf(Revision view) {
        return since <= view.number
                ? this
                : requireNonNull(requireNonNull(predecessor).get()).asOf(view);
    }

    void succeed(Column old, long revision) {
        since = revision;
        predecessor = new WeakReference<>(old);
        changed = old.changed;
    }

    int addTerm(BytesRef term) {
        int place = addedCount;
        BytesRef[] grown = ArrayUtil.grow(addedTerms, place + 1);
        grown[place] = term;
        addedTerms = grown;
        addedCount = place + 1;
        addedNumbers.put(term, builtTerms + place);
        return builtTerms + place;
    }

    /** The old values must be in the chain by now. */
    void write(int[] docs, long[][] values) throws IOException {
        changed = DocSet.grow(changed, docs, segment.maxDoc());
        Cells old = cells;
        int done = 0;
        for (int i = 0; i < docs.length; i++) {
            bounds.widen(docs[i], values[i], values[i].length);
        }
        for (; done < docs.length && old.fits(docs[done], values[done]); done++) {
            old.put(docs[done], values[done], values[done].length);
        }
        if (done == docs.length) {
            return;
        }
        for (int doc : docs) {
            old.put(doc, new long[0], 0);
        }
        ValueSource all = sink -> {
            old.forEach(sink);
            for (int i = 0; i < docs.length; i++) {
                if (values[i].length > 0) {
                    sink.accept(docs[i], values[i], values[i].length);
                }
            }
        };
        cells = Cells.of(segment.maxDoc(), all, true);
    }
}
