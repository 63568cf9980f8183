package dev.shardlog.index.matching;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.columns.Entries;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.similarities.Similarity;

/**
 * How high a term can score in a segment. The few documents where it weighs most, because they are short or repeat it, are
 * set apart. The best hits are mostly among those, and the bound for all the others is then low enough to rule them out.
 *
 * @param usual for each frequency from 1, the least norm among the other documents. The last stands for all higher ones
 * @param all likewise, among all documents
 */
record Peaks(DocSet.Listed docs, int[] usual, int[] all, int mostFrequency) {
    /** At most one document in this many is set apart. */
    static final int SHARE = 32;

    private static final int FREQUENCIES = 8;
    private static final int NORMS = 256;

    /** @param similarity only chooses the documents, so the bounds hold for any other */
    static Peaks of(Postings postings, ColumnReader norms, Similarity.SimScorer similarity, int maxDoc)
            throws IOException {
        Entries kinds = kindsOf(postings, norms, maxDoc);
        int[] counts = new int[FREQUENCIES * NORMS];
        for (int i = 0; i < kinds.size; i++) {
            counts[(int) kinds.values[i]]++;
        }
        List<Integer> bestFirst = IntStream.range(0, counts.length)
                .filter(kind -> counts[kind] > 0)
                .boxed()
                .sorted(Comparator.comparingDouble(kind -> -similarity.score(kind / NORMS + 1, kind % NORMS)))
                .toList();
        int[] usual = new int[FREQUENCIES];
        Arrays.fill(usual, NORMS);
        int[] all = usual.clone();
        boolean[] apart = new boolean[counts.length];
        int seen = 0;
        for (int kind : bestFirst) {
            seen += counts[kind];
            apart[kind] = seen <= kinds.size / SHARE;
            all[kind / NORMS] = Math.min(all[kind / NORMS], kind % NORMS);
            if (!apart[kind]) {
                usual[kind / NORMS] = Math.min(usual[kind / NORMS], kind % NORMS);
            }
        }
        IntArrayList docs = new IntArrayList();
        for (int i = 0; i < kinds.size; i++) {
            if (apart[(int) kinds.values[i]]) {
                docs.add(kinds.docs[i]);
            }
        }
        return new Peaks(new DocSet.Listed(docs.toArray()), usual, all, postings.mostFrequency());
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

    /** @param norms {@link #usual} or {@link #all} */
    float bestScore(int[] norms, Similarity.SimScorer similarity) {
        float best = 0;
        for (int i = 0; i < FREQUENCIES; i++) {
            if (norms[i] < NORMS) {
                best = Math.max(best, similarity.score(i == FREQUENCIES - 1 ? mostFrequency : i + 1, norms[i]));
            }
        }
        return best;
    }
}
