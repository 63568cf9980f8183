package dev.shardlog.index.matching;

import dev.shardlog.index.columns.DocSet;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.FixedBitSet;

/**
 * One term of one segment, decoded.
 *
 * @param repeated the documents that have it more than once, which are few for most terms
 * @param frequencies how often each of those has it
 */
public record Postings(DocSet docs, DocSet.Listed repeated, int[] frequencies, int mostFrequency) {
    /** A term in more than one of this many documents gets a bitset: up to four times the size, and far quicker to join. */
    private static final int FREQUENT = 128;

    private static final DocSet.Listed NONE = DocSet.Listed.EMPTY;
    private static final Postings ABSENT = new Postings(NONE, NONE, new int[0], 1);

    static Postings load(LeafReader segment, Term term) throws IOException {
        TermsEnum terms = Terms.getTerms(segment, term.field()).iterator();
        if (!terms.seekExact(term.bytes())) {
            return ABSENT;
        }
        int count = terms.docFreq();
        boolean repeats = terms.totalTermFreq() > count;
        PostingsEnum postings = terms.postings(null, repeats ? PostingsEnum.FREQS : PostingsEnum.NONE);
        DocSet docs = count > segment.maxDoc() / FREQUENT
                ? new DocSet.Marked(new FixedBitSet(segment.maxDoc()), count)
                : new DocSet.Listed(new int[count]);
        IntArrayList repeated = new IntArrayList();
        IntArrayList frequencies = new IntArrayList();
        int most = 1;
        for (int i = 0; i < count; i++) {
            int doc = postings.nextDoc();
            switch (docs) {
                case DocSet.Marked marked -> marked.bits().set(doc);
                case DocSet.Listed listed -> listed.docs()[i] = doc;
            }
            if (repeats && postings.freq() > 1) {
                repeated.add(doc);
                frequencies.add(postings.freq());
                most = Math.max(most, postings.freq());
            }
        }
        return repeats
                ? new Postings(docs, new DocSet.Listed(repeated.toArray()), frequencies.toArray(), most)
                : new Postings(docs, NONE, ABSENT.frequencies, 1);
    }

    long bytes() {
        return docs.bytes() + 2 * repeated.bytes();
    }
}
