package dev.shardlog.index.postings;

import java.io.IOException;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;

/** One field of an open segment. Any thread may call. */
final class FieldTerms extends Terms {
    /** About a group of terms. */
    static final int SEARCH_AHEAD_BYTES = 128;

    private final IndexInput terms;
    private final IndexInput postings;
    private final IndexOptions options;
    private final FieldSummary summary;

    FieldTerms(IndexInput terms, IndexInput postings, IndexOptions options, FieldSummary summary) {
        this.terms = terms;
        this.postings = postings;
        this.options = options;
        this.summary = summary;
    }

    TermReader newTermReader(int aheadBytes) {
        Input in = new Input(terms, summary.indexAt(), aheadBytes);
        in.seek(summary.termsAt());
        return new TermReader(this, in);
    }

    BlockReader newBlockReader(int aheadBytes) {
        return new BlockReader(new Input(postings, summary.postingsEnd(), aheadBytes));
    }

    RandomAccessInput newIndex() throws IOException {
        return terms.randomAccessSlice(summary.indexAt(), groups() * TermWriter.INDEX_ENTRY_BYTES);
    }

    long groups() {
        return Math.ceilDiv(summary.terms(), TermWriter.GROUP_TERMS);
    }

    @Override
    public TermsEnum iterator() {
        return newTermReader(SEARCH_AHEAD_BYTES);
    }

    @Override
    public long size() {
        return summary.terms();
    }

    @Override
    public long getSumDocFreq() {
        return summary.sumDocFreq();
    }

    @Override
    public long getSumTotalTermFreq() {
        return summary.sumTotalTermFreq();
    }

    @Override
    public int getDocCount() {
        return summary.docCount();
    }

    @Override
    public boolean hasFreqs() {
        return options != IndexOptions.DOCS;
    }

    @Override
    public boolean hasPositions() {
        return options == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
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
