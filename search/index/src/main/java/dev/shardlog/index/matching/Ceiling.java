package dev.shardlog.index.matching;

import org.apache.lucene.search.similarities.Similarity;

/**
 * Bounds the scores of some {@linkplain Postings kinds} of documents under any statistics, in one number.
 *
 * <pre>
 * | the greatest frequency: 8 | for the frequencies from 7 down to 1, the least norm: 8 each |
 * </pre>
 *
 * The norm for 7 stands for all higher frequencies too.
 */
final class Ceiling {
    private static final int FREQUENCIES = 7;

    /** Stands for the norm of a frequency that no document has. */
    private static final int UNUSED = 255;

    private static final int NORM_BITS = FREQUENCIES * Byte.SIZE;

    static final long EMPTY = (1L << NORM_BITS) - 1;

    private Ceiling() {}

    static long of(char[] kinds) {
        long ceiling = EMPTY;
        // Most documents have the term once, and the least of their kinds has the least norm.
        int least = Integer.MAX_VALUE;
        for (char kind : kinds) {
            least = Math.min(least, kind);
            if (Postings.frequencyOf(kind) > 1) {
                ceiling = with(ceiling, kind);
            }
        }
        return kinds.length == 0 ? ceiling : with(ceiling, least);
    }

    static long with(long ceiling, int kind) {
        int frequency = Postings.frequencyOf(kind);
        int place = Math.min(frequency, FREQUENCIES) - 1;
        long lower = Math.max(0, normAt(ceiling, place) - Math.min(Postings.normOf(kind), UNUSED - 1));
        long more = Math.max(0, frequency - mostFrequency(ceiling));
        return ceiling - (lower << (Byte.SIZE * place)) + (more << NORM_BITS);
    }

    private static int normAt(long ceiling, int place) {
        return (int) (ceiling >>> (Byte.SIZE * place)) & UNUSED;
    }

    /** At most {@link Postings#HIGH_FREQUENCY}. */
    static int mostFrequency(long ceiling) {
        return (int) (ceiling >>> NORM_BITS);
    }

    /** @param mostFrequency no document has a higher one */
    static float bestScore(long ceiling, int mostFrequency, Similarity.SimScorer similarity) {
        float best = 0;
        for (int place = 0; place < Math.min(FREQUENCIES, mostFrequency); place++) {
            int norm = normAt(ceiling, place);
            if (norm != UNUSED) {
                best = Math.max(best, similarity.score(place == FREQUENCIES - 1 ? mostFrequency : place + 1, norm));
            }
        }
        return best;
    }
}
