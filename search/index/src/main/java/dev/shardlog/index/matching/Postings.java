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
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** One term of one segment, decoded. Any thread may call. */
public final class Postings {
    /** A term in more than one of this many documents gets a bitset: up to four times the size, and far quicker to join. */
    private static final int FREQUENT = 128;

    /** Of its own objects and those of its peaks. */
    private static final int OBJECT_BYTES = 160;

    private static final int[] NONE = new int[0];
    static final Postings ABSENT = new Postings(DocSet.Listed.EMPTY, NONE, NONE, 1);

    private final DocSet docs;
    private final int[] repeated;
    private final int[] frequencies;
    private final int mostFrequency;

    private volatile @Nullable Peaks peaks;

    private Postings(DocSet docs, int[] repeated, int[] frequencies, int mostFrequency) {
        this.docs = docs;
        this.repeated = repeated;
        this.frequencies = frequencies;
        this.mostFrequency = mostFrequency;
    }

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
                ? new Postings(docs, repeated.toArray(), frequencies.toArray(), most)
                : new Postings(docs, NONE, NONE, 1);
    }

    /** With the frequency and the norm of each of a few documents. */
    static Postings ofFew(int[] docs, int[] frequencies, byte[] norms) {
        int most = 1;
        for (int frequency : frequencies) {
            most = Math.max(most, frequency);
        }
        // A frequency of 1 does no harm among the repeats.
        Postings postings =
                new Postings(new DocSet.Listed(docs), most > 1 ? docs : NONE, most > 1 ? frequencies : NONE, most);
        postings.peaks = Peaks.ofFew(frequencies, most, norms);
        return postings;
    }

    public DocSet docs() {
        return docs;
    }

    /** At least the documents that have it more than once, which are few for most terms. */
    public int[] repeated() {
        return repeated;
    }

    /** How often each of those has it. */
    public int[] frequencies() {
        return frequencies;
    }

    int mostFrequency() {
        return mostFrequency;
    }

    /** They are found when it is first scored. */
    Peaks peaks(IOSupplier<Peaks> finder) throws IOException {
        Peaks known = peaks;
        if (known == null) {
            known = finder.get();
            peaks = known;
        }
        return known;
    }

    long bytes() {
        long kinds = docs instanceof DocSet.Listed ? 2L * docs.count() : 0;
        long arrays = docs.bytes() + 8L * repeated.length + 4L * docs.count() / Peaks.SHARE + kinds;
        return docs.count() == 0 ? 0 : OBJECT_BYTES + arrays;
    }
}
