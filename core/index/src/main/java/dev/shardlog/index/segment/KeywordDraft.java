package dev.shardlog.index.segment;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.Counter;
import org.jspecify.annotations.Nullable;

/** Whole terms: as postings, as a column of their ranks, or as both. */
public final class KeywordDraft implements DraftField {
    private final Layout layout;
    private final TermTable terms;
    private final DraftColumn numbers;
    private int @Nullable [] order;

    KeywordDraft(boolean indexed, boolean docValues, Counter memory) {
        this.layout = new Layout(
                indexed ? IndexOptions.DOCS : IndexOptions.NONE,
                docValues ? DocValuesType.SORTED_SET : DocValuesType.NONE,
                false);
        this.terms = new TermTable(memory);
        this.numbers = new DraftColumn(memory);
    }

    public void add(int doc, String term) {
        BytesRef bytes = new BytesRef(term);
        numbers.add(doc, DraftColumn.pair(terms.numberOf(bytes.bytes, bytes.offset, bytes.length), 0));
    }

    @Override
    public Layout layout() {
        return layout;
    }

    private int[] order() {
        if (order == null) {
            order = terms.sorted();
        }
        return order;
    }

    Terms postings() {
        return new Postings(terms, order(), numbers, false);
    }

    SortedSetDocValues column() {
        return new Ranks(order());
    }

    private final class Ranks extends SortedSetDocValues {
        private final int[] byRank;
        private final int[] rankOf;
        private final ColumnValues ranks = new ColumnValues(numbers, this::toDistinctRanks);
        private final BytesRef term = new BytesRef();

        Ranks(int[] byRank) {
            this.byRank = byRank;
            this.rankOf = new int[byRank.length];
            for (int rank = 0; rank < byRank.length; rank++) {
                rankOf[byRank[rank]] = rank;
            }
        }

        private int toDistinctRanks(long[] values, int count) {
            for (int i = 0; i < count; i++) {
                values[i] = rankOf[DraftColumn.high(values[i])];
            }
            Arrays.sort(values, 0, count);
            int distinct = 1;
            for (int i = 1; i < count; i++) {
                if (values[i] != values[distinct - 1]) {
                    values[distinct++] = values[i];
                }
            }
            return distinct;
        }

        @Override
        public BytesRef lookupOrd(long rank) {
            return terms.term(byRank[(int) rank], term);
        }

        @Override
        public long getValueCount() {
            return byRank.length;
        }

        @Override
        public long nextOrd() {
            return ranks.nextValue();
        }

        @Override
        public int docValueCount() {
            return ranks.docValueCount();
        }

        @Override
        public int docID() {
            return ranks.docID();
        }

        @Override
        public int nextDoc() {
            return ranks.nextDoc();
        }

        @Override
        public int advance(int target) throws IOException {
            return ranks.advance(target);
        }

        @Override
        public boolean advanceExact(int target) {
            return ranks.advanceExact(target);
        }

        @Override
        public long cost() {
            return ranks.cost();
        }
    }
}
