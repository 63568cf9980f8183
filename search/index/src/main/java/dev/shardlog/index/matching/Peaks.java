package dev.shardlog.index.matching;

import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.search.similarities.Similarity;

/**
 * The documents where a term weighs most, because they are short or repeat it. The best hits are mostly among those, and the bound for
 * all the others is then low enough to rule them out. Every document of a rare term is a peak.
 *
 * @param docs rising
 * @param others the {@link Ceiling} of the term's other documents
 */
record Peaks(int[] docs, char[] kinds, long others) {
    /** At most one document of a frequent term in this many is a peak. */
    static final int SHARE = 32;

    /** Higher frequencies count as this one in choosing them. */
    private static final int FREQUENCIES = 8;

    /**
     * @param words of the term's bitset
     * @param similarity only chooses the documents, so the bounds hold for any other
     */
    static Peaks of(long[] words, char[] kinds, Similarity.SimScorer similarity) {
        int[] counts = new int[Postings.kindOf(FREQUENCIES + 1, 0)];
        LongArrayList byScore = new LongArrayList();
        for (char kind : kinds) {
            int rough = roughOf(kind);
            if (counts[rough]++ == 0) {
                long score =
                        Float.floatToIntBits(similarity.score(Postings.frequencyOf(rough), Postings.normOf(rough)));
                byScore.add((score << Integer.SIZE) | rough);
            }
        }
        byScore.sort();
        boolean[] best = new boolean[counts.length];
        int size = 0;
        long others = Ceiling.EMPTY;
        for (int i = byScore.size() - 1, seen = 0; i >= 0; i--) {
            int rough = (int) byScore.get(i);
            seen += counts[rough];
            best[rough] = seen <= kinds.length / SHARE;
            size = best[rough] ? seen : size;
            others = best[rough] ? others : Ceiling.with(others, rough);
        }

        Peaks peaks = new Peaks(new int[size], new char[size], others);
        // The word in hand has the places from the first on.
        for (int place = 0, next = 0, word = 0, first = 0; next < size; place++) {
            if (best[roughOf(kinds[place])]) {
                for (; first + Long.bitCount(words[word]) <= place; word++) {
                    first += Long.bitCount(words[word]);
                }
                peaks.docs[next] = word * Long.SIZE + nthBitOf(words[word], place - first);
                peaks.kinds[next++] = kinds[place];
            }
        }
        return peaks;
    }

    private static int nthBitOf(long word, int n) {
        long rest = word;
        for (int i = 0; i < n; i++) {
            rest &= rest - 1;
        }
        return Long.numberOfTrailingZeros(rest);
    }

    private static int roughOf(int kind) {
        return Postings.kindOf(Math.min(Postings.frequencyOf(kind), FREQUENCIES), Postings.normOf(kind));
    }
}
