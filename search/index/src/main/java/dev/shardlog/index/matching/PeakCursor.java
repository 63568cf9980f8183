package dev.shardlog.index.matching;

import dev.shardlog.index.columns.DocSet;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.similarities.Similarity;

/** One search's place among the {@link Peaks} of a term in a segment. Those of the last window lie between {@link #from} and {@link #to}. */
final class PeakCursor {
    final int[] docs;

    /** No other document of the term scores higher. */
    final float usualScore;

    private final char[] kinds;
    private final Similarity.SimScorer similarity;
    private final float bestScore;

    int from;
    int to;

    PeakCursor(Postings postings, Similarity.SimScorer similarity, float bestScore) {
        Peaks peaks = postings.peaks(similarity);
        this.docs = peaks.docs();
        this.kinds = peaks.kinds();
        this.similarity = similarity;
        this.bestScore = bestScore;
        this.usualScore = Ceiling.bestScore(peaks.others(), postings.mostFrequency(), similarity);
    }

    /** Returns whether the window's stretch has any. It may overlap the last one. */
    boolean moveTo(Window window) {
        int start = to > from && docs[to - 1] >= window.base() ? from : to;
        from = DocSet.gallop(docs, start, docs.length, window.base());
        to = DocSet.gallop(docs, from, docs.length, window.end());
        return from < to;
    }

    /** @param others for each peak of the stretch, the most that it scores without this term */
    void addRivals(double[] others, double needed, IntArrayList rivals) {
        double leastOthers = needed - bestScore;
        for (int i = from; i < to; i++) {
            double more = others[i - from];
            if (more >= leastOthers) {
                int frequency = Postings.frequencyOf(kinds[i]);
                if (frequency == Postings.HIGH_FREQUENCY
                        || similarity.score(frequency, Postings.normOf(kinds[i])) + more >= needed) {
                    rivals.add(docs[i]);
                }
            }
        }
    }
}
