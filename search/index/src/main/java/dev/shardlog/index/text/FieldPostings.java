package dev.shardlog.index.text;

import static dev.shardlog.index.text.FieldWords.high;

import dev.shardlog.index.postings.PlacedTerms;
import dev.shardlog.index.postings.PlainPostings;
import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** One field, inverted: for each term in order, where it occurs. The statistics are counted only if they are asked for. */
final class FieldPostings extends PlacedTerms {
    private final FieldWords field;
    private final Sorted terms;
    private final long[] places;

    FieldPostings(FieldWords field) {
        this.field = field;
        this.terms = field.words.sorted();
        this.places = terms.places();
    }

    @Override
    protected Sorted sorted() {
        return terms;
    }

    @Override
    public TermsEnum iterator() {
        return new Ranked();
    }

    private Occurrences occurrencesOf(int rank) {
        return new Occurrences(terms.placeStarts()[rank], terms.placeStarts()[rank + 1]);
    }

    private final class Ranked extends BaseTermsEnum {
        private final BytesRef term = new BytesRef();
        private int rank = -1;

        @Override
        public @Nullable BytesRef next() {
            return ++rank < terms.size() ? term() : null;
        }

        @Override
        public BytesRef term() {
            term.bytes = terms.text();
            term.offset = terms.textStarts()[rank];
            term.length = terms.textStarts()[rank + 1] - term.offset;
            return term;
        }

        @Override
        public long ord() {
            return rank;
        }

        @Override
        public void seekExact(long ord) {
            rank = (int) ord;
        }

        @Override
        public SeekStatus seekCeil(BytesRef target) {
            BytesRef wanted = target.clone();
            int low = 0;
            for (int high = terms.size(); low < high; ) {
                rank = (low + high) >>> 1;
                if (term().compareTo(wanted) < 0) {
                    low = rank + 1;
                } else {
                    high = rank;
                }
            }
            rank = low;
            return rank == terms.size()
                    ? SeekStatus.END
                    : term().equals(wanted) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
            return occurrencesOf(rank);
        }

        @Override
        public ImpactsEnum impacts(int flags) {
            return new SlowImpactsEnum(occurrencesOf(rank));
        }

        @Override
        public int docFreq() {
            return occurrencesOf(rank).countDocuments();
        }

        @Override
        public long totalTermFreq() {
            return occurrencesOf(rank).cost();
        }
    }

    private final class Occurrences extends PlainPostings {
        private final int start;
        private final int end;
        private int doc = -1;
        private int docEnd;
        private int freq;
        private int next;

        Occurrences(int start, int end) {
            this.start = start;
            this.end = end;
            this.docEnd = start;
        }

        @Override
        public int nextDoc() {
            next = docEnd;
            doc = next == end ? NO_MORE_DOCS : high(places[docEnd++]);
            while (docEnd < end && high(places[docEnd]) == doc) {
                docEnd++;
            }
            freq = docEnd - next;
            return doc;
        }

        int countDocuments() {
            int count = 0;
            while (nextDoc() != NO_MORE_DOCS) {
                count++;
            }
            return count;
        }

        @Override
        public int freq() {
            return freq;
        }

        @Override
        public int nextPosition() {
            return (int) places[next++];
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
            return (long) end - start;
        }
    }

    @Override
    public long size() {
        return terms.size();
    }

    @Override
    public long getSumTotalTermFreq() {
        return field.wordCount;
    }

    @Override
    public long getSumDocFreq() {
        long sum = 0;
        for (int rank = 0; rank < terms.size(); rank++) {
            sum += occurrencesOf(rank).countDocuments();
        }
        return sum;
    }

    @Override
    public int getDocCount() {
        int count = 0;
        for (int run = 0; run < field.docCount; run++) {
            count += field.ends[run] > (run == 0 ? 0 : field.ends[run - 1]) ? 1 : 0;
        }
        return count;
    }

    @Override
    public boolean hasFreqs() {
        return true;
    }

    @Override
    public boolean hasPositions() {
        return true;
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
