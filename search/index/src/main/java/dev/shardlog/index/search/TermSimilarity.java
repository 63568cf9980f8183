package dev.shardlog.index.search;

import dev.shardlog.query.scores.Bm25;
import java.util.stream.IntStream;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/** Scores a term from the norms that segments keep in place of lengths. */
final class TermSimilarity extends Similarity.SimScorer {
    private static final int[] LENGTHS = IntStream.range(0, 256)
            .map(norm -> SmallFloat.byte4ToInt((byte) norm))
            .toArray();

    final Bm25 bm25;

    /** By norm. */
    private final float[] brevities;

    /** @param sibling null, or that of another term with the same mean length */
    TermSimilarity(Bm25 bm25, @Nullable TermSimilarity sibling) {
        this.bm25 = bm25;
        this.brevities = sibling != null ? sibling.brevities : new float[LENGTHS.length];
        for (int norm = 0; sibling == null && norm < LENGTHS.length; norm++) {
            brevities[norm] = bm25.brevity(LENGTHS[norm]);
        }
    }

    static int lengthOf(long norm) {
        return LENGTHS[(int) norm & 0xFF];
    }

    @Override
    public float score(float frequency, long norm) {
        return bm25.scoreByBrevity(frequency, brevities[(int) norm & 0xFF]);
    }
}
