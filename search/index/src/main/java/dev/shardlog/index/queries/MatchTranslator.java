package dev.shardlog.index.queries;

import dev.shardlog.index.matching.BoolClause;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.DisMaxClause;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.queries.BoolPrefix;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.ScoredTerm;
import dev.shardlog.query.queries.WordValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/** Translates a {@code match}, and the fields that a {@code cross_fields} blends. */
final class MatchTranslator {
    private MatchTranslator() {}

    /** @param typed null unless the last word may be a prefix */
    static Clause translate(Translator translator, Match match, @Nullable BoolPrefix typed, boolean scored)
            throws IOException {
        Parts parts = partsOf(translator, match, typed, scored);
        if (parts.joined()) {
            return combine(match, parts.clauses());
        }
        return parts.clauses().isEmpty()
                ? translator.translate(match.wordless(), scored)
                : parts.clauses().getFirst();
    }

    /**
     * A clause for each word, or for each stretch of a graph.
     *
     * @param joined whether a minimum applies to them, which it does not to a single word
     */
    record Parts(List<Clause> clauses, boolean joined) {}

    static Parts partsOf(Translator translator, Match match, @Nullable BoolPrefix typed, boolean scored)
            throws IOException {
        return translator
                .budget()
                .analysing(
                        match.text(),
                        () -> analyse(
                                translator,
                                match,
                                typed != null && Analyzers.endsInWord(match.analysis(), match.text()) ? typed : null,
                                scored));
    }

    private static Parts analyse(Translator translator, Match match, @Nullable BoolPrefix unfinished, boolean scored)
            throws IOException {
        List<Clause> clauses = new ArrayList<>();
        List<Analyzers.Word> words = Analyzers.words(match.analysis(), match.text(), Query.MAX_CLAUSES + 1);
        if (GraphTranslator.isNeededFor(words)) {
            return new GraphTranslator(translator, scored).match(match, unfinished);
        }
        for (Analyzers.Word word : words) {
            clauses.add(word(
                    translator,
                    match,
                    word.text(),
                    word.position() == words.getLast().position() ? unfinished : null,
                    scored));
        }
        return new Parts(clauses, clauses.size() > 1);
    }

    static Clause word(Translator translator, Match match, String word, @Nullable BoolPrefix unfinished, boolean scored)
            throws IOException {
        String path = match.fields().getFirst().path();
        WordValues values = match.fields().getFirst().values();
        if (values != null && match.fields().size() == 1) {
            return translator.translate(values.queryOf(word, unfinished != null), scored);
        }
        if (unfinished != null) {
            return translator.translate(
                    unfinished.ending(translator.term(path, word, false).text()), scored);
        }
        return match.fuzziness() != null
                ? FuzzyTranslator.translate(translator, path, word, match.fuzziness(), scored)
                : inAnyField(translator, match, List.of(word), scored);
    }

    private static Clause combine(Match match, List<Clause> clauses) {
        return match.all()
                ? new BoolClause(
                        clauses,
                        List.of(),
                        List.of(),
                        List.of(),
                        match.minimum().of(0))
                : BoolClause.anyOf(clauses, match.minimum().of(clauses.size()));
    }

    static Clause inAnyField(Translator translator, Match match, List<String> words, boolean scored)
            throws IOException {
        List<Clause> any = new ArrayList<>();
        List<Term> terms = new ArrayList<>();
        List<Float> boosts = new ArrayList<>();
        for (Match.Weighted field : match.fields()) {
            translator.within(field.boost());
            WordValues values = field.values();
            for (String word : words) {
                Query query = values == null ? new ScoredTerm(field.path(), word) : values.queryOf(word, false);
                if (query instanceof ScoredTerm(String path, String term)) {
                    terms.add(translator.term(path, term, scored));
                    boosts.add(field.boost());
                } else {
                    any.add(translator.translate(new Boost(query, field.boost()), scored));
                }
            }
        }
        if (!terms.isEmpty()) {
            any.add(blended(translator, terms, boosts, match.tieBreaker(), scored));
        }
        return any.size() == 1 ? any.getFirst() : new DisMaxClause(any, match.tieBreaker());
    }

    /**
     * A word counts as common in every field if it is common in one, or a brand's name would score highest in the
     * titles that mention it in passing. Each field where it is less frequent counts it as slightly commoner still.
     */
    private static Clause blended(
            Translator translator, List<Term> terms, List<Float> boosts, float tieBreaker, boolean scored)
            throws IOException {
        if (terms.size() == 1) {
            return translator.termClause(terms.getFirst(), boosts.getFirst(), scored);
        }
        NavigableSet<Long> frequencies = new TreeSet<>();
        for (Term term : terms) {
            frequencies.add(scored ? translator.vocabulary().frequency(term) : 0);
        }
        // As in OpenSearch, it is no commoner than the sparsest field that has it has words.
        long most = Long.MAX_VALUE;
        for (Term term : terms) {
            most = scored && translator.vocabulary().frequency(term) > 0
                    ? Math.min(most, translator.vocabulary().words(term.field()))
                    : most;
        }
        List<Clause> any = new ArrayList<>();
        for (int i = 0; i < terms.size(); i++) {
            Term term = terms.get(i);
            float factor = scored
                    ? translator
                            .vocabulary()
                            .reweigh(
                                    term,
                                    Math.min(
                                            most,
                                            frequencies.last()
                                                    + frequencies
                                                            .tailSet(
                                                                    translator
                                                                            .vocabulary()
                                                                            .frequency(term),
                                                                    false)
                                                            .size()))
                    : 1;
            any.add(translator.termClause(term, boosts.get(i) * factor, scored));
        }
        return new DisMaxClause(any, tieBreaker);
    }
}
