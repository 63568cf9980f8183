package dev.shardlog.index.matching;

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

    /** What a document's score for the term follows from. */
    public record Use(int frequency, long norm) {}

    /** Null if the document lacks the term. */
    public @Nullable Use useIn(SearchedSegment segment, int doc) throws IOException {
        SearchedField field = segment.field(term.field());
        if (field.changed().count() > 0 || !field.hasNorms()) {
            Matcher matcher = open(segment);
            return matcher != null && matcher.matches(doc, segment) ? new Use(1, NO_NORM) : null;
        }
        Postings postings = field.postings(term);
        int place = postings.placeOf(doc);
        return place < 0 ? null : new Use(postings.frequencyAt(place), Postings.normOf(postings.kinds()[place]));
    }

    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        SearchedField field = segment.field(term.field());
        Postings postings = field.postings(term);
        Matcher built = postings.docs().count() == 0 ? null : new SetMatcher(postings.docs());
        if (field.changed().count() > 0) {
            Clause live = new ValueClause(term.field(), Wanted.terms(List.of(term.bytes())), same -> built);
            return similarity == null
                    ? live.open(segment)
                    : new ConstantClause(live, similarity.score(1, NO_NORM)).open(segment);
        }
        if (built == null || similarity == null) {
            return built;
        }
        return field.hasNorms()
                ? new TermScorer(built, postings, similarity)
                : new ConstantClause(same -> built, similarity.score(1, NO_NORM)).open(segment);
    }
}
