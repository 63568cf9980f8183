package dev.shardlog.index.matching;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.DocSet;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.search.similarities.Similarity;
import org.jspecify.annotations.Nullable;

/** Scores one term of a text, by how often a document has it and how long the text is. */
final class TermScorer extends ScoringMatcher {
    /** A list with up to this many documents for each that is asked about is read whole. */
    private static final int NEAR = 8;

    private final SearchedSegment segment;
    private final Postings postings;
    private final String field;
    private final Similarity.SimScorer similarity;
    private final Peaks peaks;
    private final float best;
    private @Nullable ColumnReader norms;

    /** Where the last window began in a list of postings, and among the documents that repeat the term. */
    private int firstListed;

    private int firstRepeated;
    private int nextRepeated;
    private int scored;

    TermScorer(SearchedSegment segment, Matcher docs, Postings postings, String field, Similarity.SimScorer similarity)
            throws IOException {
        super(docs);
        this.segment = segment;
        this.postings = postings;
        this.field = field;
        this.similarity = similarity;
        this.peaks = postings.peaks(() -> Peaks.of(postings, segment.norms(field), similarity, segment.maxDoc()));
        this.best = peaks.bestScore(peaks.all(), similarity);
    }

    @Override
    public void score(Window matches, float[] scores) throws IOException {
        if (postings.docs() instanceof DocSet.Listed(int[] listed)) {
            var _ = scoreListed(matches, listed, matches.spare().set(matches).docs(), scores);
        } else {
            scoreFromColumn(matches, scores);
        }
    }

    @Override
    void addScoresTo(Scores sums, Window matches, boolean required) throws IOException {
        Window its = matches.spare().set(matches);
        int[] found = its.docs();
        if (postings.docs() instanceof DocSet.Listed(int[] listed)) {
            sums.addAt(found, scoreListed(matches, listed, found, sums.part()));
        } else if (postings.docs() instanceof DocSet.Marked marked) {
            int[] places = its.spare().set(matches).docs();
            long[] words = marked.bits().getBits();
            int count = 0;
            for (int i = 0, size = its.size(); i < size; i++) {
                int doc = found[i];
                found[count] = doc;
                places[count] = i;
                count += (int) (words[doc >> 6] >>> doc) & 1;
            }
            if (count > 0) {
                its.truncate(count);
                scoreFromColumn(its, sums.part());
                sums.addAt(places, count);
            }
        }
    }

    /** Scores the documents of a window that have it, notes their places there, and returns how many they are. */
    private int scoreListed(Window matches, int[] listed, int[] places, float[] scores) {
        int[] docs = matches.docs();
        int size = matches.size();
        firstListed = DocSet.gallop(listed, firstListed, listed.length, matches.base());
        int far = firstListed + NEAR * size;
        boolean leaps = far < listed.length && listed[far] < matches.end();

        int count = 0;
        for (int i = 0, mine = firstListed; i < size && mine < listed.length; ) {
            int doc = docs[i];
            mine = leaps ? DocSet.gallop(listed, mine, listed.length - 1, doc) : mine;
            int next = listed[mine];
            if (doc == next) {
                places[count] = i;
                scores[count++] = scoreAt(mine, doc);
            }
            // Whichever is not ahead moves on, with no branch to mispredict.
            i += ~(next - doc) >>> 31;
            mine += ~(doc - next) >>> 31;
        }
        return count;
    }

    private float scoreAt(int place, int doc) {
        int frequency = peaks.frequencyAt(place);
        return similarity.score(
                frequency > 0 ? frequency : postings.frequencies()[Arrays.binarySearch(postings.repeated(), doc)],
                peaks.normAt(place));
    }

    private void scoreFromColumn(Window matches, float[] scores) throws IOException {
        norms = norms != null ? norms : segment.norms(field);
        scored = 0;
        enter(matches);
        norms.read(matches.docs(), matches.size(), lengths -> {
            for (int i = 0; i < lengths.size; i++) {
                scores[scored + i] = scoreOf(lengths.docs[i], lengths.values[i]);
            }
            scored += lengths.size;
        });
    }

    private void enter(Window window) {
        firstRepeated = DocSet.gallop(postings.repeated(), firstRepeated, postings.repeated().length, window.base());
        nextRepeated = firstRepeated;
    }

    private float scoreOf(int doc, long norm) {
        int[] repeated = postings.repeated();
        nextRepeated = DocSet.gallop(repeated, nextRepeated, repeated.length, doc);
        boolean repeats = nextRepeated < repeated.length && repeated[nextRepeated] == doc;
        return similarity.score(repeats ? postings.frequencies()[nextRepeated] : 1, norm);
    }

    @Override
    public float bestScore() {
        return best;
    }

    @Override
    void describe(MaxScoreFilter rivals) {
        if (peaks.docs().count() == 0) {
            rivals.add(this, best);
        } else {
            rivals.add(this, peaks.bestScore(peaks.usual(), similarity), new SetMatcher(peaks.docs()), best);
        }
    }
}
