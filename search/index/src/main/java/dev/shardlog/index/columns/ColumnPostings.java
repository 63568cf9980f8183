package dev.shardlog.index.columns;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.shardlog.index.postings.PlainPostings;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.jspecify.annotations.Nullable;

/** The postings of a keyword, made from its column. It lists those of a stretch of terms at a time, by a pass over the column. */
final class ColumnPostings extends Terms {
    /** Long lists are gone through about so many times. */
    private static final int STRETCHES = 8;

    /** So many postings are not worth another pass. */
    private static final int FEW = 1 << 18;

    private final ColumnCopy column;

    /** Among all the postings, each term's begin at its place here, and end at the next term's. */
    private final long[] starts;

    private int docCount;

    /** Null if no document has a term, as in Lucene. */
    static @Nullable Terms of(ColumnCopy column) throws IOException {
        return column.keywords().getValueCount() == 0 ? null : new ColumnPostings(column);
    }

    /** How many of so many postings are listed at once. Any one term's fit. */
    static long heldOf(long postings, int maxDoc) {
        return Math.min(postings, Math.max(Math.max(FEW, maxDoc), postings / STRETCHES));
    }

    private ColumnPostings(ColumnCopy column) throws IOException {
        this.column = column;
        this.starts = new long[(int) column.keywords().getValueCount() + 1];
        column.forEachOrdinal((doc, ordinals, count) -> {
            docCount++;
            for (int i = 0; i < count; i++) {
                starts[(int) ordinals[i] + 1]++;
            }
        });
        for (int term = 1; term < starts.length; term++) {
            starts[term] += starts[term - 1];
        }
    }

    /** The documents of the terms from {@code from} to below {@code to}. */
    private record Stretch(int from, int to, int[] docs) {
        static final Stretch NONE = new Stretch(0, 0, new int[0]);
    }

    private Stretch stretchFrom(int from) throws IOException {
        long base = starts[from];
        long most = heldOf(getSumDocFreq(), column.column().segment().maxDoc());
        int found = Arrays.binarySearch(starts, base + most);
        int to = found >= 0 ? found : ~found - 1;
        int[] docs = new int[(int) (starts[to] - base)];
        // Each term's start moves to its end as its documents are listed, and then back.
        column.forEachOrdinal((doc, ordinals, count) -> {
            for (int i = 0; i < count; i++) {
                if (ordinals[i] >= from && ordinals[i] < to) {
                    docs[(int) (starts[(int) ordinals[i]]++ - base)] = doc;
                }
            }
        });
        System.arraycopy(starts, from, starts, from + 1, to - from - 1);
        starts[from] = base;
        return new Stretch(from, to, docs);
    }

    @Override
    public TermsEnum iterator() throws IOException {
        return new FilterLeafReader.FilterTermsEnum(column.keywords().termsEnum()) {
            private Stretch listed = Stretch.NONE;

            @Override
            public int docFreq() throws IOException {
                return (int) (starts[(int) ord() + 1] - starts[(int) ord()]);
            }

            @Override
            public long totalTermFreq() throws IOException {
                return docFreq();
            }

            @Override
            public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
                int term = (int) ord();
                if (term < listed.from() || term >= listed.to()) {
                    listed = Stretch.NONE;
                    listed = stretchFrom(term);
                }
                int start = (int) (starts[term] - starts[listed.from()]);
                return new Postings(listed.docs(), start, start + docFreq());
            }

            @Override
            public ImpactsEnum impacts(int flags) throws IOException {
                return new SlowImpactsEnum(postings(null, flags));
            }
        };
    }

    @Override
    public long size() {
        return starts.length - 1L;
    }

    @Override
    public long getSumTotalTermFreq() {
        return getSumDocFreq();
    }

    @Override
    public long getSumDocFreq() {
        return starts[starts.length - 1];
    }

    @Override
    public int getDocCount() {
        return docCount;
    }

    @Override
    public boolean hasFreqs() {
        return false;
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPositions() {
        return false;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }

    private static final class Postings extends PlainPostings {
        private final int[] docs;
        private final int start;
        private final int end;
        private int next;
        private int doc = -1;

        Postings(int[] docs, int start, int end) {
            this.docs = docs;
            this.start = start;
            this.end = end;
            this.next = start;
        }

        @Override
        public int nextDoc() {
            doc = next == end ? NO_MORE_DOCS : docs[next++];
            return doc;
        }

        @Override
        public int advance(int target) {
            next = DocSet.seek(docs, next, end, target);
            return nextDoc();
        }

        @Override
        public int docID() {
            return doc;
        }

        @Override
        public long cost() {
            return (long) end - start;
        }

        @Override
        public int freq() {
            return 1;
        }

        @Override
        public int nextPosition() {
            return -1;
        }
    }
}
