package dev.shardlog.index.matching;

import dev.shardlog.index.columns.DocSet;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Scores one term of a text, by how often a document has it and how long the text is. */
final class TermScorer extends ScoringMatcher {
    /** A list with up to this many documents for each that is asked about is read whole. */
    private static final int NEAR = 8;

    private final Postings postings;
    private final Similarity.SimScorer similarity;
    private final float best;
    private final long @Nullable [] bits;
    private @Nullable PeakCursor peaks;

    /** Where the last window began in a list of postings. */
    private int firstListed;

    TermScorer(Matcher docs, Postings postings, Similarity.SimScorer similarity) {
        super(docs);
        this.postings = postings;
        this.similarity = similarity;
        this.best = postings.bestScore(similarity);
        this.bits =
                postings.docs() instanceof DocSet.Marked marked ? marked.bits().getBits() : null;
    }

    @Override
    public void score(Window matches, float[] scores) {
        var _ = score(matches, matches.spare().overwrittenDocs(matches.size()), scores);
    }

    @Override
    void addScoresTo(Scores sums, Window matches, boolean required) {
        int[] found = matches.spare().overwrittenDocs(matches.size());
        sums.addAt(found, score(matches, found, sums.part()));
    }

    /** Scores the documents of a window that have it, notes their places there, and returns how many they are. */
    private int score(Window matches, int[] found, float[] scores) {
        int[] places = matches.spare().spare().overwrittenDocs(matches.size());
        int count = switch (postings.docs()) {
            case DocSet.Listed(int[] listed) -> findListed(matches, listed, found, places);
            case DocSet.Marked(FixedBitSet bits, int _) -> findMarked(matches, bits.getBits(), found, places);
        };
        char[] kinds = postings.kinds();
        for (int i = 0; i < count; i++) {
            scores[i] = similarity.score(postings.frequencyAt(places[i]), Postings.normOf(kinds[places[i]]));
        }
        return count;
    }

    private int findListed(Window matches, int[] listed, int[] found, int[] places) {
        int[] docs = matches.docs();
        int size = matches.size();
        firstListed = DocSet.gallop(listed, firstListed, listed.length, matches.base());
        int far = firstListed + NEAR * size;
        boolean leaps = far < listed.length && listed[far] < matches.end();
        int count = 0;
        for (int i = 0, mine = firstListed; i < size && mine < listed.length; ) {
            int doc = docs[i];
            mine = leaps ? DocSet.gallop(listed, mine, listed.length - 1, doc) : mine;
            found[count] = i;
            places[count] = mine;
            // Whichever is not ahead moves on, with no branch to mispredict.
            int theirsMoves = ~(listed[mine] - doc) >>> 31;
            int mineMoves = ~(doc - listed[mine]) >>> 31;
            count += theirsMoves & mineMoves;
            i += theirsMoves;
            mine += mineMoves;
        }
        return count;
    }

    private int findMarked(Window matches, long[] words, int[] found, int[] places) {
        int[] docs = matches.docs();
        int count = 0;
        for (int i = 0, size = matches.size(); i < size; i++) {
            found[count] = i;
            count += (int) (words[docs[i] >> 6] >>> docs[i]) & 1;
        }
        for (int i = 0; i < count; i++) {
            places[i] = postings.placeIn(words, docs[found[i]]);
        }
        return count;
    }

    @Override
    public float bestScore() {
        return best;
    }

    @Override
    void describe(MaxScoreFilter rivals) {
        rivals.add(this);
    }

    PeakCursor peaks() {
        peaks = peaks != null ? peaks : new PeakCursor(postings, similarity, best);
        return peaks;
    }

    /** Null if it is listed, and so all its documents are peaks. */
    long @Nullable [] bits() {
        return bits;
    }
}
