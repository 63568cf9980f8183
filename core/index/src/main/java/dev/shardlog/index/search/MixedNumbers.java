package dev.shardlog.index.search;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.model.SortOrder;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.LeafFieldComparator;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.comparators.LongComparator;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** The longs and the doubles of a dynamic number, as one column of doubles. */
final class MixedNumbers extends SortedNumericDocValues {
    private final SortedNumericDocValues longs;
    private final SortedNumericDocValues reals;
    private long[] values = new long[2];
    private int count;
    private int next;
    private int doc = -1;

    private MixedNumbers(SortedNumericDocValues longs, SortedNumericDocValues reals) {
        this.longs = longs;
        this.reals = reals;
    }

    static SortedNumericDocValues of(LeafReader segment, String field) throws IOException {
        SortedNumericDocValues longs = segment.getSortedNumericDocValues(field);
        SortedNumericDocValues reals = DocValues.getSortedNumeric(segment, Field.realsOf(field));
        return longs == null ? reals : new MixedNumbers(longs, reals);
    }

    static SortField sortField(String field, SortOrder level) {
        SortedNumericSelector.Type selector =
                level.greatest() ? SortedNumericSelector.Type.MAX : SortedNumericSelector.Type.MIN;
        return new SortedNumericSortField(
                Field.realsOf(field), SortField.Type.LONG, level.descending(), selector, level.missing()) {
            @Override
            public FieldComparator<?> getComparator(int hits, Pruning pruning) {
                return new Order(field, level, selector, hits, pruning);
            }
        };
    }

    private static final class Order extends LongComparator {
        private final String longsField;
        private final SortedNumericSelector.Type selector;

        Order(String field, SortOrder level, SortedNumericSelector.Type selector, int hits, Pruning pruning) {
            super(hits, Field.realsOf(field), level.missing(), level.descending(), pruning);
            this.longsField = field;
            this.selector = selector;
        }

        @Override
        public LeafFieldComparator getLeafComparator(LeafReaderContext segment) throws IOException {
            boolean hasLongs = segment.reader().getFieldInfos().fieldInfo(longsField) != null;
            return new LongLeafComparator(segment) {
                @Override
                protected NumericDocValues getNumericDocValues(LeafReaderContext same, String name) throws IOException {
                    return SortedNumericSelector.wrap(of(same.reader(), longsField), selector, SortField.Type.LONG);
                }

                // Lucene would skip documents by the doubles alone.
                @Override
                public @Nullable DocIdSetIterator competitiveIterator() {
                    return hasLongs ? null : super.competitiveIterator();
                }
            };
        }
    }

    @Override
    public boolean advanceExact(int target) throws IOException {
        doc = target;
        next = 0;
        int whole = longs.advanceExact(target) ? longs.docValueCount() : 0;
        count = whole + (reals.advanceExact(target) ? reals.docValueCount() : 0);
        values = ArrayUtil.grow(values, count);
        for (int i = 0; i < count; i++) {
            values[i] = i < whole ? Values.ordered((double) longs.nextValue()) : reals.nextValue();
        }
        Arrays.sort(values, 0, count);
        return count > 0;
    }

    @Override
    public long nextValue() {
        return values[next++];
    }

    @Override
    public int docValueCount() {
        return count;
    }

    @Override
    public int docID() {
        return doc;
    }

    @Override
    public int nextDoc() {
        return advance(doc + 1);
    }

    @Override
    public int advance(int target) {
        throw new UnsupportedOperationException("sorts and aggregations name each document that they read");
    }

    @Override
    public long cost() {
        return longs.cost() + reals.cost();
    }
}
