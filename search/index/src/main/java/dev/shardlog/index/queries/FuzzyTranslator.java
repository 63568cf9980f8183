package dev.shardlog.index.queries;

import dev.shardlog.index.matching.BoolClause;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.queries.Fuzziness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;

/** Translates a word that may be misspelled. */
final class FuzzyTranslator {
    private FuzzyTranslator() {}

    /** Every spelling counts as common as the commonest, or a rare misspelling would outscore the word itself. */
    static Clause translate(Translator translator, String path, String word, Fuzziness fuzziness, boolean scored)
            throws IOException {
        translator.countFuzzyWord();
        List<Statistics.Spelling> spellings =
                translator.vocabulary().spellings(new Term(translator.scoped(path), word), fuzziness);
        long commonest = 0;
        for (Statistics.Spelling spelling : spellings) {
            commonest = Math.max(
                    commonest, translator.vocabulary().frequency(translator.term(path, spelling.term(), false)));
        }
        List<Clause> any = new ArrayList<>();
        for (Statistics.Spelling spelling : spellings) {
            Term term = new Term(translator.scoped(path), spelling.term());
            any.add(translator.termClause(
                    term,
                    Math.max(0, spelling.likeness()) * translator.vocabulary().reweigh(term, commonest),
                    scored));
        }
        return BoolClause.anyOf(any, 1);
    }
}
