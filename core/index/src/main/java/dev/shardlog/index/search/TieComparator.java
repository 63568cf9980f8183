package dev.shardlog.index.search;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.store.Schema;
import dev.shardlog.index.store.TieHashes;
import dev.shardlog.query.model.TieOrder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.search.AbstractDocIdSetIterator;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.LeafFieldComparator;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.SortField;
import org.jspecify.annotations.Nullable;

/**
 * The last level of a sort, which puts hits in their {@link TieOrder}. A value has a document's hash in its high half, and
 * its number in the low half, by which its id is read if two hashes are equal.
 */
final class TieComparator extends FieldComparator<Long> {
    private final TieHashes hashes;
    private final List<LeafReaderContext> segments;
    private final long[] values;
    private long bottom = Long.MAX_VALUE;
    private boolean hasCountedEnough;

    private TieComparator(TieHashes hashes, List<LeafReaderContext> segments, int hits) {
        this.hashes = hashes;
        this.segments = segments;
        this.values = new long[hits];
    }

    static SortField level(TieHashes hashes, List<LeafReaderContext> segments) {
        FieldComparatorSource source = new FieldComparatorSource() {
            @Override
            public FieldComparator<?> newComparator(String field, int hits, Pruning pruning, boolean reversed) {
                return new TieComparator(hashes, segments, hits);
            }
        };
        return new SortField(Schema.KEY, source);
    }

    @Override
    public int compare(int oneSlot, int otherSlot) {
        return order(values[oneSlot], values[otherSlot]);
    }

    @Override
    public int compareValues(Long one, Long other) {
        return order(one, other);
    }

    @Override
    public Long value(int slot) {
        return values[slot];
    }

    /** A {@code search_after} has no value for this level, and passes over all its ties. */
    @Override
    public void setTopValue(@Nullable Long none) {}

    private int order(long one, long other) {
        int order = Integer.compare(hashOf(one), hashOf(other));
        return order != 0 ? order : TieOrder.compare(idOf((int) one), idOf((int) other));
    }

    private static int hashOf(long value) {
        return (int) (value >> Integer.SIZE);
    }

    private String idOf(int doc) {
        LeafReaderContext segment = segments.get(ReaderUtil.subIndex(doc, segments));
        try {
            return Schema.read(Schema.documentsOf(segment.reader()), doc - segment.docBase)
                    .id();
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    @Override
    public LeafFieldComparator getLeafComparator(LeafReaderContext segment) {
        return new InSegment(segment);
    }

    private final class InSegment implements LeafFieldComparator {
        private final LeafReaderContext segment;
        private TieHashes.@Nullable Table table;

        InSegment(LeafReaderContext segment) {
            this.segment = segment;
        }

        private TieHashes.Table table() throws IOException {
            if (table == null) {
                table = hashes.of(segment.reader());
            }
            return requireNonNull(table);
        }

        private long valueOf(int doc) throws IOException {
            return ((long) table().of(doc) << Integer.SIZE) | (segment.docBase + doc);
        }

        @Override
        public void setBottom(int slot) {
            bottom = values[slot];
        }

        @Override
        public int compareBottom(int doc) throws IOException {
            return order(bottom, valueOf(doc));
        }

        @Override
        public int compareTop(int doc) {
            return 0;
        }

        @Override
        public void copy(int slot, int doc) throws IOException {
            values[slot] = valueOf(doc);
        }

        @Override
        public void setScorer(Scorable scorer) {}

        @Override
        public void setHitsThresholdReached() {
            hasCountedEnough = true;
        }

        /** Lucene asks only the first level, so this serves the searches in which all hits tie. */
        @Override
        public DocIdSetIterator competitiveIterator() {
            return new AbstractDocIdSetIterator() {
                @Override
                public int nextDoc() throws IOException {
                    return advance(doc + 1);
                }

                @Override
                public int advance(int target) throws IOException {
                    doc = target >= cost()
                            ? NO_MORE_DOCS
                            : hasCountedEnough ? table().next(target, hashOf(bottom)) : target;
                    return doc;
                }

                @Override
                public long cost() {
                    return segment.reader().maxDoc();
                }
            };
        }
    }
}
