package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.Arrays;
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

    /** What a document's score for the term follows from. */
    public record Use(int frequency, long norm) {}

    /** Null if the document lacks the term. */
    public @Nullable Use useIn(SearchedSegment segment, int doc) throws IOException {
        if (segment.changed(term.field()).count() > 0 || !segment.hasNorms(term.field())) {
            Matcher matcher = open(segment);
            return matcher != null && matcher.matches(doc, segment) ? new Use(1, NO_NORM) : null;
        }
        Postings postings = segment.postings(term);
        if (!postings.docs().contains(doc)) {
            return null;
        }
        long[] norm = new long[1];
        segment.norms(term.field()).read(new int[] {doc}, 1, found -> norm[0] = found.values[0]);
        int place = Arrays.binarySearch(postings.repeated(), doc);
        return new Use(place < 0 ? 1 : postings.frequencies()[place], norm[0]);
    }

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
        return segment.hasNorms(term.field())
                ? new TermScorer(segment, built, postings, term.field(), similarity)
                : new ConstantClause(same -> built, similarity.score(1, NO_NORM)).open(segment);
    }
}
