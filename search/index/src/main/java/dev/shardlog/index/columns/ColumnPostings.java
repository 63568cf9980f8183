package dev.shardlog.index.columns;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.shardlog.index.postings.PlainPostings;
import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.jspecify.annotations.Nullable;

/** The postings of a keyword, made from its column. */
final class ColumnPostings extends Terms {
    private final ColumnCopy column;

    /** Each term's documents begin at its place in {@code starts}, and end at the next term's. */
    private final int[] docs;

    private final int[] starts;
    private int docCount;

    /** Null if no document has a term, as in Lucene. */
    static @Nullable Terms of(ColumnCopy column) {
        return column.entries().size == 0 ? null : new ColumnPostings(column);
    }

    private ColumnPostings(ColumnCopy column) {
        Entries entries = column.entries();
        this.column = column;
        this.docs = new int[entries.size];
        this.starts = new int[(int) column.keywords().getValueCount() + 1];
        for (int i = 0; i < entries.size; i++) {
            starts[(int) entries.values[i]]++;
            docCount += i == 0 || entries.docs[i] != entries.docs[i - 1] ? 1 : 0;
        }
        for (int term = 1; term < starts.length; term++) {
            starts[term] += starts[term - 1];
        }
        for (int i = entries.size - 1; i >= 0; i--) {
            docs[--starts[(int) entries.values[i]]] = entries.docs[i];
        }
    }

    @Override
    public TermsEnum iterator() throws IOException {
        return new FilterLeafReader.FilterTermsEnum(column.keywords().termsEnum()) {
            @Override
            public int docFreq() throws IOException {
                return starts[(int) ord() + 1] - starts[(int) ord()];
            }

            @Override
            public long totalTermFreq() throws IOException {
                return docFreq();
            }

            @Override
            public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
                return new Postings(starts[(int) ord()], starts[(int) ord() + 1]);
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
        return docs.length;
    }

    @Override
    public long getSumDocFreq() {
        return docs.length;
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

    private final class Postings extends PlainPostings {
        private final int start;
        private final int end;
        private int next;
        private int doc = -1;

        Postings(int start, int end) {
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
