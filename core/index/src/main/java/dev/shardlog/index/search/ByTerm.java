package dev.shardlog.index.search;

import dev.shardlog.query.model.SortOrder;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterSortedDocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.comparators.TermOrdValComparator;
import org.apache.lucene.util.BytesRef;

/** Lucene's sort by a keyword, which copies the term of each hit that it keeps. This counts those copies. */
final class ByTerm extends FieldComparatorSource {
    private final SortOrder level;
    private final Budget budget;

    ByTerm(SortOrder level, Budget budget) {
        this.level = level;
        this.budget = budget;
    }

    @Override
    public FieldComparator<?> newComparator(String name, int hits, Pruning pruning, boolean reversed) {
        return new TermOrdValComparator(hits, name, level.missing() > 0, reversed, pruning) {
            private long longest;
            private long counted;

            @Override
            protected SortedDocValues getSortedDocValues(LeafReaderContext segment, String field) throws IOException {
                SortedSetSelector.Type which =
                        level.greatest() ? SortedSetSelector.Type.MAX : SortedSetSelector.Type.MIN;
                return new FilterSortedDocValues(
                        SortedSetSelector.wrap(DocValues.getSortedSet(segment.reader(), field), which)) {
                    @Override
                    public BytesRef lookupOrd(int ord) throws IOException {
                        BytesRef term = in.lookupOrd(ord);
                        longest = Math.max(longest, term.length);
                        // Places are reused, so all of them at their longest is the most.
                        long more = Math.min(term.length, hits * longest - counted);
                        budget.borrow(more);
                        counted += more;
                        return term;
                    }
                };
            }
        };
    }
}
