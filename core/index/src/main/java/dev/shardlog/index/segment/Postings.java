package dev.shardlog.index.segment;

import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.Counter;
import org.jspecify.annotations.Nullable;

/** One field, inverted: for each term in order, where it occurs. Lucene counts the statistics as it writes. */
final class Postings extends Terms {
    private final TermTable terms;
    private final int[] order;
    private final boolean positions;

    /** {@code | document: 32 | position: 32 |}, term after term. */
    private final Longs places = new Longs(Counter.newCounter());

    /** By a term's number, where its places end. */
    private final int[] ends;

    /** @param words {@code | term's number: 32 | position: 32 |} */
    Postings(TermTable terms, int[] order, DraftColumn words, boolean positions) {
        this.terms = terms;
        this.order = order;
        this.positions = positions;
        int[] next = new int[terms.size()];
        for (int word = 0; word < words.size(); word++) {
            next[DraftColumn.high(words.value(word))]++;
        }
        int start = 0;
        for (int number : order) {
            int count = next[number];
            next[number] = start;
            start += count;
        }
        places.growTo(words.size());
        for (int run = 0; run < words.runs(); run++) {
            int doc = words.doc(run);
            for (int word = words.start(run), end = words.end(run); word < end; word++) {
                long value = words.value(word);
                places.set(next[DraftColumn.high(value)]++, DraftColumn.pair(doc, (int) value));
            }
        }
        this.ends = next;
    }

    @Override
    public TermsEnum iterator() {
        return new InOrder();
    }

    private final class InOrder extends BaseTermsEnum {
        private final BytesRef term = new BytesRef();
        private int rank = -1;

        @Override
        public @Nullable BytesRef next() {
            return ++rank < order.length ? terms.term(order[rank], term) : null;
        }

        @Override
        public BytesRef term() {
            return term;
        }

        @Override
        public long ord() {
            return rank;
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
            return new Occurrences(rank == 0 ? 0 : ends[order[rank - 1]], ends[order[rank]]);
        }

        @Override
        public SeekStatus seekCeil(BytesRef target) {
            throw DraftReader.onlyInOrder();
        }

        @Override
        public void seekExact(long ord) {
            throw DraftReader.onlyInOrder();
        }

        @Override
        public int docFreq() {
            throw DraftReader.onlyInOrder();
        }

        @Override
        public long totalTermFreq() {
            throw DraftReader.onlyInOrder();
        }

        @Override
        public ImpactsEnum impacts(int flags) {
            throw DraftReader.onlyInOrder();
        }
    }

    private final class Occurrences extends PostingsEnum {
        private final int end;
        private int doc = -1;
        private int docEnd;
        private int freq;
        private int next;

        Occurrences(int start, int end) {
            this.docEnd = start;
            this.end = end;
        }

        @Override
        public int nextDoc() {
            next = docEnd;
            doc = next == end ? NO_MORE_DOCS : DraftColumn.high(places.get(docEnd++));
            while (docEnd < end && DraftColumn.high(places.get(docEnd)) == doc) {
                docEnd++;
            }
            freq = docEnd - next;
            return doc;
        }

        @Override
        public int freq() {
            return freq;
        }

        @Override
        public int nextPosition() {
            return (int) places.get(next++);
        }

        @Override
        public int docID() {
            return doc;
        }

        @Override
        public int advance(int target) throws IOException {
            return slowAdvance(target);
        }

        @Override
        public long cost() {
            return (long) end - next;
        }

        @Override
        public int startOffset() {
            return -1;
        }

        @Override
        public int endOffset() {
            return -1;
        }

        @Override
        public @Nullable BytesRef getPayload() {
            return null;
        }
    }

    @Override
    public long size() {
        return order.length;
    }

    @Override
    public long getSumTotalTermFreq() {
        throw DraftReader.onlyInOrder();
    }

    @Override
    public long getSumDocFreq() {
        throw DraftReader.onlyInOrder();
    }

    @Override
    public int getDocCount() {
        throw DraftReader.onlyInOrder();
    }

    @Override
    public boolean hasFreqs() {
        return positions;
    }

    @Override
    public boolean hasPositions() {
        return positions;
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }
}
