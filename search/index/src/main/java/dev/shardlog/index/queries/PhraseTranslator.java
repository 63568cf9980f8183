package dev.shardlog.index.queries;

import dev.shardlog.index.matching.BoolClause;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.LuceneClause;
import dev.shardlog.index.matching.TermClause;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.similarities.Similarity;

/** Translates a {@code match_phrase}. */
final class PhraseTranslator {
    /** A phrase remembers the score of each match in a window. */
    static final int BYTES_PER_SCORE = 16;

    private PhraseTranslator() {}

    static Clause translate(Translator translator, MatchPhrase phrase, boolean scored) throws IOException {
        List<Analyzers.Word> words = Analyzers.words(phrase.analysis(), phrase.text(), Query.MAX_CLAUSES + 1);
        if (words.isEmpty()) {
            return translator.translate(phrase.wordless(), scored);
        }
        // OpenSearch seeks a synonym of several words in any field.
        if (ShinglePhrase.isAmongStarts(phrase)
                && words.getFirst().position() != words.getLast().position()
                && words.stream().allMatch(word -> word.length() == 1)) {
            return ShinglePhrase.misfit(phrase);
        }
        ShinglePhrase shingles = ShinglePhrase.of(phrase, words);
        if (shingles != null) {
            return shingles.whole(translator, scored);
        }
        return GraphTranslator.isNeededFor(words)
                ? new GraphTranslator(translator, scored).phrase(phrase, words)
                : translate(translator, phrase.path(), words, phrase.slop(), scored);
    }

    /** @param words at least one, and one to a position */
    static Clause translate(Translator translator, String path, List<Analyzers.Word> words, int slop, boolean scored)
            throws IOException {
        PhraseQuery.Builder builder = new PhraseQuery.Builder().setSlop(slop);
        List<Term> terms = new ArrayList<>();
        for (Analyzers.Word word : words) {
            terms.add(translator.term(path, word.text(), scored));
            builder.add(terms.getLast(), word.position());
        }
        if (terms.size() == 1) {
            return translator.termClause(terms.getFirst(), 1, scored);
        }
        Similarity.SimScorer similarity = scored ? translator.vocabulary().similarity(translator.boost(), terms) : null;
        if (similarity != null) {
            long matches = Math.min(Window.MOST_DOCS, translator.largestSegment());
            for (Term term : terms) {
                matches = Math.min(matches, translator.vocabulary().frequency(term));
            }
            translator.budget().borrow(BYTES_PER_SCORE * matches);
        }
        Clause inOrder = new LuceneClause(
                new BoostQuery(builder.build(), translator.boost()),
                translator.vocabulary()::searcherOf,
                similarity == null ? 0 : similarity.score(Float.MAX_VALUE, 1));
        // Only the documents that have every word are worth their positions.
        List<Clause> each =
                terms.stream().<Clause>map(term -> new TermClause(term, null)).toList();
        return new BoolClause(List.of(inOrder), each, List.of(), List.of(), 0);
    }
}
