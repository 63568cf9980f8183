package dev.shardlog.index.search;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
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
 * The only field of a sort. Any hit that ties with the last one might displace it, so Lucene visits them all. Once those
 * prove many, this visits only documents that have a better value, or a hash that is low enough. Two more comparators,
 * which are told of every hit that is kept, know which those are.
 */
final class TieSkipping<T> extends FieldComparator<T> {
    /** Visiting this many takes about as long as finding the better values in the field's index. */
    private static final int MANY_TIES = 512;

    private final FieldComparator<T> field;
    private final FieldComparator<?> better;
    private final FieldComparator<?> lowHashes;
    private int ties;
    private boolean hasCountedEnough;
    private boolean skipping;

    private TieSkipping(FieldComparator<T> field, FieldComparator<?> better, FieldComparator<?> lowHashes) {
        this.field = field;
        this.better = better;
        this.lowHashes = lowHashes;
        better.setSingleSort();
    }

    static SortField of(SortField field, SortField ties) {
        FieldComparatorSource source = new FieldComparatorSource() {
            @Override
            public FieldComparator<?> newComparator(String name, int hits, Pruning pruning, boolean reversed) {
                return new TieSkipping<>(
                        field.getComparator(hits, pruning),
                        field.getComparator(hits, Pruning.GREATER_THAN_OR_EQUAL_TO),
                        ties.getComparator(hits, pruning));
            }
        };
        return new SortField(field.getField(), source, field.getReverse());
    }

    @Override
    public int compare(int oneSlot, int otherSlot) {
        return field.compare(oneSlot, otherSlot);
    }

    @Override
    public int compareValues(T one, T other) {
        return field.compareValues(one, other);
    }

    @Override
    public void setTopValue(T value) {
        field.setTopValue(value);
    }

    @Override
    public T value(int slot) {
        return field.value(slot);
    }

    @Override
    public LeafFieldComparator getLeafComparator(LeafReaderContext segment) throws IOException {
        return new InSegment(segment);
    }

    private static int reach(DocIdSetIterator docs, int target) throws IOException {
        return docs.docID() >= target ? docs.docID() : docs.advance(target);
    }

    private final class InSegment implements LeafFieldComparator {
        private final LeafFieldComparator fieldHere;
        private final LeafFieldComparator betterHere;
        private final LeafFieldComparator lowHashesHere;
        private final List<LeafFieldComparator> all;
        private DocIdSetIterator lowDocs;

        InSegment(LeafReaderContext segment) throws IOException {
            fieldHere = field.getLeafComparator(segment);
            betterHere = better.getLeafComparator(segment);
            lowHashesHere = lowHashes.getLeafComparator(segment);
            all = List.of(fieldHere, betterHere, lowHashesHere);
            lowDocs = lowHashesHere.competitiveIterator();
        }

        @Override
        public int compareBottom(int doc) throws IOException {
            int order = fieldHere.compareBottom(doc);
            if (order == 0 && hasCountedEnough && !skipping && ++ties == MANY_TIES) {
                skipping = true;
                betterHere.setHitsThresholdReached();
                lowHashesHere.setHitsThresholdReached();
            }
            return order;
        }

        @Override
        public int compareTop(int doc) throws IOException {
            return fieldHere.compareTop(doc);
        }

        @Override
        public void setBottom(int slot) throws IOException {
            for (LeafFieldComparator each : all) {
                each.setBottom(slot);
            }
            // A last hit with a better value may have a higher hash, so what was passed over ahead counts again.
            lowDocs = lowHashesHere.competitiveIterator();
        }

        @Override
        public void copy(int slot, int doc) throws IOException {
            for (LeafFieldComparator each : all) {
                each.copy(slot, doc);
            }
        }

        @Override
        public void setScorer(Scorable scorer) throws IOException {
            for (LeafFieldComparator each : all) {
                each.setScorer(scorer);
            }
        }

        @Override
        public void setHitsThresholdReached() throws IOException {
            hasCountedEnough = true;
            fieldHere.setHitsThresholdReached();
        }

        @Override
        public @Nullable DocIdSetIterator competitiveIterator() throws IOException {
            DocIdSetIterator notWorse = fieldHere.competitiveIterator();
            DocIdSetIterator betterDocs = betterHere.competitiveIterator();
            if (notWorse == null || betterDocs == null) {
                return notWorse;
            }
            return new AbstractDocIdSetIterator() {
                @Override
                public int nextDoc() throws IOException {
                    return advance(doc + 1);
                }

                @Override
                public int advance(int target) throws IOException {
                    doc = reach(notWorse, target);
                    while (skipping && doc != NO_MORE_DOCS) {
                        int promising = Math.min(reach(betterDocs, doc), reach(lowDocs, doc));
                        if (promising == doc) {
                            break;
                        }
                        doc = promising == NO_MORE_DOCS ? promising : reach(notWorse, promising);
                    }
                    return doc;
                }

                @Override
                public long cost() {
                    return notWorse.cost();
                }
            };
        }
    }
}
