package dev.shardlog.index.search;

import dev.shardlog.query.scores.Bm25;
import java.util.stream.IntStream;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.SmallFloat;

/** Scores a term from the norms that segments keep in place of lengths. */
final class TermSimilarity extends Similarity.SimScorer {
    private static final int[] LENGTHS = IntStream.range(0, 256)
            .map(norm -> SmallFloat.byte4ToInt((byte) norm))
            .toArray();

    final Bm25 bm25;

    TermSimilarity(Bm25 bm25) {
        this.bm25 = bm25;
    }

    static int lengthOf(long norm) {
        return LENGTHS[(int) norm & 0xFF];
    }

    @Override
    public float score(float frequency, long norm) {
        return bm25.score(frequency, lengthOf(norm));
    }
}
