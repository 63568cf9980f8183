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
