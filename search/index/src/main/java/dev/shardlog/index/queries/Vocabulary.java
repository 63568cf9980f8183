package dev.shardlog.index.queries;

import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.queries.Fuzziness;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.similarities.Similarity;
import org.jspecify.annotations.Nullable;

/** What a {@link Translator} asks about the terms of an index. A {@link TermCounter} notes it, and {@link Scoring} answers. */
public interface Vocabulary {
    /** The terms nearest to a word, nearest first. */
    List<Statistics.Spelling> spellings(Term word, Fuzziness fuzziness) throws IOException;

    /** The first terms that start with any of some prefixes, in the order of those and then in their own. */
    List<Statistics.Spelling> completions(List<Term> prefixes, int most) throws IOException;

    /** How many documents have a term. Every term that gives a score must be asked about. */
    long frequency(Term term) throws IOException;

    /** How many words all documents have in a field, one of whose terms has been asked about. */
    long words(String field);

    /** How many numbers a column has, and their sum. */
    Statistics.Size sumOf(String field) throws IOException;

    /** The factor that makes a term score as if this many documents had it. */
    float reweigh(Term term, long frequency);

    /** What scores a term, or the terms of a phrase. Null if nothing will be scored. */
    Similarity.@Nullable SimScorer similarity(float boost, List<Term> terms);

    /** What runs a query of Lucene's on a segment. */
    IndexSearcher searcherOf(LeafReader segment);

    /** Names a question about completions, the same on every indexer. */
    static String nameOf(List<Term> prefixes, int most) {
        return prefixes.stream()
                .map(prefix -> prefix.field().length() + " " + prefix.text().length() + " " + prefix)
                .collect(Collectors.joining(" ", "* " + most + " ", ""));
    }

    /** Names a question about spellings, the same on every indexer. */
    static String nameOf(Term word, Fuzziness fuzziness) {
        return "%d %d %d %b %d %s"
                .formatted(
                        fuzziness.editsFor(word.text()),
                        fuzziness.prefixLength(),
                        fuzziness.maxExpansions(),
                        fuzziness.transpositions(),
                        word.field().length(),
                        word);
    }
}
