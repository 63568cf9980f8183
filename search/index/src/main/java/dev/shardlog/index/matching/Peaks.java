package dev.shardlog.index.matching;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.columns.Entries;
import java.io.IOException;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.search.similarities.Similarity;

/**
 * How high a term can score in a segment. The few documents where it weighs most, because they are short or repeat it, are
 * set apart. The best hits are mostly among those, and the bound for all the others is then low enough to rule them out.
 *
 * @param usual a byte for each frequency from 1: the least norm among the other documents. The last stands for all higher ones
 * @param all likewise, among all documents
 * @param kinds the frequency and norm of each document, if the postings are a list. Scoring then reads nothing else
 */
record Peaks(DocSet.Listed docs, long usual, long all, int mostFrequency, char[] kinds) {
    /** At most one document in this many is set apart. */
    static final int SHARE = 32;

    private static final int FREQUENCIES = 8;
    private static final int NORMS = 256;

    /** Stands for a frequency that no document has. */
    private static final int UNUSED = NORMS - 1;

    /** A term in fewer documents of a segment has too few peaks to matter. */
    private static final int FEW = 128;

    /** @param similarity only chooses the documents, so the bounds hold for any other */
    static Peaks of(Postings postings, ColumnReader column, Similarity.SimScorer similarity, int maxDoc)
            throws IOException {
        Entries kinds = kindsOf(postings, column, maxDoc);
        boolean[] apart = kinds.size < FEW ? null : bestKinds(kinds, similarity);
        char[] listed = new char[postings.docs() instanceof DocSet.Listed ? kinds.size : 0];
        IntArrayList docs = new IntArrayList();
        long usual = -1;
        long all = -1;
        for (int i = 0; i < kinds.size; i++) {
            int kind = (int) kinds.values[i];
            all = lowered(all, kind);
            if (apart != null && apart[kind]) {
                docs.add(kinds.docs[i]);
            } else {
                usual = lowered(usual, kind);
            }
            if (i < listed.length) {
                listed[i] = (char) kind;
            }
        }

        DocSet.Listed peaks = docs.isEmpty() ? DocSet.Listed.EMPTY : new DocSet.Listed(docs.toArray());
        return new Peaks(peaks, usual, all, postings.mostFrequency(), listed);
    }

    /** For a term that is too rare to have any. */
    static Peaks ofFew(int[] frequencies, int mostFrequency, byte[] norms) {
        long all = -1;
        char[] kinds = new char[norms.length];
        for (int i = 0; i < norms.length; i++) {
            kinds[i] = (char) (NORMS * (Math.min(frequencies[i], FREQUENCIES) - 1) + Byte.toUnsignedInt(norms[i]));
            all = lowered(all, kinds[i]);
        }
        return new Peaks(DocSet.Listed.EMPTY, all, all, mostFrequency, kinds);
    }

    /** Of the document at a place in a list of postings. */
    int normAt(int place) {
        return kinds[place] % NORMS;
    }

    /** Likewise. It is 0 if only the postings can tell, because it is so high. */
    int frequencyAt(int place) {
        return (kinds[place] / NORMS + 1) % FREQUENCIES;
    }

    private static long lowered(long leastNorms, int kind) {
        long excess = normOf(leastNorms, kind / NORMS) - Math.min(kind % NORMS, UNUSED - 1L);
        return leastNorms - (Math.max(0, excess) << (Byte.SIZE * (kind / NORMS)));
    }

    private static int normOf(long leastNorms, int place) {
        return (int) (leastNorms >>> (Byte.SIZE * place)) & UNUSED;
    }

    private static boolean[] bestKinds(Entries kinds, Similarity.SimScorer similarity) {
        int[] counts = new int[FREQUENCIES * NORMS];
        LongArrayList byScore = new LongArrayList();
        for (int i = 0; i < kinds.size; i++) {
            int kind = (int) kinds.values[i];
            if (counts[kind]++ == 0) {
                long score = Float.floatToIntBits(similarity.score(kind / NORMS + 1, kind % NORMS));
                byScore.add((score << Integer.SIZE) | kind);
            }
        }
        byScore.sort();

        boolean[] best = new boolean[counts.length];
        for (int i = byScore.size() - 1, seen = 0; i >= 0; i--) {
            int kind = (int) byScore.get(i);
            seen += counts[kind];
            best[kind] = seen <= kinds.size / SHARE;
        }
        return best;
    }

    /** Each document's frequency and norm, as one small number. */
    private static Entries kindsOf(Postings postings, ColumnReader norms, int maxDoc) throws IOException {
        int[] docs = new int[postings.docs().count()];
        switch (postings.docs()) {
            case DocSet.Listed listed -> System.arraycopy(listed.docs(), 0, docs, 0, docs.length);
            case DocSet.Marked marked -> marked.bits().intoArray(0, maxDoc, 0, docs);
        }
        Entries kinds = new Entries();
        kinds.reserve(docs.length);
        norms.read(docs, docs.length, batch -> kinds.addAll(batch, 0, batch.size));
        int[] repeated = postings.repeated();
        for (int i = 0, place = 0; i < repeated.length; i++) {
            place = DocSet.gallop(kinds.docs, place, kinds.size, repeated[i]);
            kinds.values[place] += (long) NORMS * (Math.min(postings.frequencies()[i], FREQUENCIES) - 1);
        }
        return kinds;
    }

    /** @param leastNorms {@link #usual} or {@link #all} */
    float bestScore(long leastNorms, Similarity.SimScorer similarity) {
        float best = 0;
        for (int i = 0; i < Math.min(FREQUENCIES, mostFrequency); i++) {
            int norm = normOf(leastNorms, i);
            if (norm != UNUSED) {
                best = Math.max(best, similarity.score(i == FREQUENCIES - 1 ? mostFrequency : i + 1, norm));
            }
        }
        return best;
    }
}
