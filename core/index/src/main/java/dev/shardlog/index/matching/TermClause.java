package dev.shardlog.index.matching;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.DocSet;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.similarities.Similarity;
import org.jspecify.annotations.Nullable;

/**
 * One term of an indexed field.
 *
 * @param similarity null if it gives no score
 */
public record TermClause(Term term, Similarity.@Nullable SimScorer similarity) implements Clause {
    /** Lucene's stand-in for the length of a field that keeps none. */
    private static final long NO_NORM = 1;

    /** A term in fewer documents of a segment is scored in them all sooner than its peaks are found. */
    private static final int FEW = 128;

    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        Postings postings = segment.postings(term);
        Matcher built = postings.docs().count() == 0 ? null : new SetMatcher(postings.docs());
        if (segment.changed(term.field()).count() > 0) {
            Clause live = new ValueClause(term.field(), Wanted.terms(List.of(term.bytes())), same -> built);
            return similarity == null
                    ? live.open(segment)
                    : new ConstantClause(live, similarity.score(1, NO_NORM)).open(segment);
        }
        if (built == null || similarity == null) {
            return built;
        }
        return postings.hasNorms()
                ? new Scored(segment, built, postings, term.field(), similarity)
                : new ConstantClause(same -> built, similarity.score(1, NO_NORM)).open(segment);
    }

    private static final class Scored extends ScoringMatcher {
        private final Postings postings;
        private final Similarity.SimScorer similarity;
        private final SearchedSegment segment;
        private final String field;
        private final float best;
        private final float usual;
        private final @Nullable Matcher peaks;
        private @Nullable ColumnReader norms;
        private int scored;
        private int firstRepeated;
        private int nextRepeated;

        Scored(SearchedSegment segment, Matcher docs, Postings postings, String field, Similarity.SimScorer similarity)
                throws IOException {
            super(docs);
            this.postings = postings;
            this.similarity = similarity;
            this.segment = segment;
            this.field = field;
            Peaks found = postings.docs().count() < FEW
                    ? null
                    : postings.peaks(() -> Peaks.of(postings, segment.norms(field), similarity, segment.maxDoc()));
            this.best = found == null
                    ? similarity.score(postings.mostFrequency(), 0)
                    : found.bestScore(found.all(), similarity);
            this.usual = found == null ? best : found.bestScore(found.usual(), similarity);
            this.peaks = found == null ? null : new SetMatcher(found.docs());
        }

        @Override
        public void score(Window matches, float[] scores) throws IOException {
            int[] docs = matches.docs();
            int[] repeated = postings.repeated();
            norms = norms != null ? norms : segment.norms(field);
            scored = 0;
            firstRepeated = DocSet.gallop(repeated, firstRepeated, repeated.length, matches.base());
            nextRepeated = firstRepeated;
            norms.read(docs, matches.size(), lengths -> {
                int next = nextRepeated;
                for (int i = 0; i < lengths.size; i++) {
                    int doc = lengths.docs[i];
                    next = DocSet.gallop(repeated, next, repeated.length, doc);
                    int frequency = next < repeated.length && repeated[next] == doc ? postings.frequencies()[next] : 1;
                    scores[scored + i] = similarity.score(frequency, lengths.values[i]);
                }
                nextRepeated = next;
                scored += lengths.size;
            });
        }

        @Override
        public float bestScore() {
            return best;
        }

        @Override
        void describe(MaxScoreFilter rivals) {
            rivals.add(this, usual, peaks, best);
        }
    }
}
