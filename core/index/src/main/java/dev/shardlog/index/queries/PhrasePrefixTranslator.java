package dev.shardlog.index.queries;

import dev.shardlog.index.matching.BoolClause;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.LuceneClause;
import dev.shardlog.index.matching.TermClause;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.PhrasePrefix;
import dev.shardlog.query.queries.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity;
import org.jspecify.annotations.Nullable;

/** Translates a {@code match_phrase_prefix}. Its last word stands for the first terms of the whole index that start so. */
final class PhrasePrefixTranslator {
    private PhrasePrefixTranslator() {}

    static Clause translate(Translator translator, PhrasePrefix asked, boolean scored) throws IOException {
        MatchPhrase phrase = asked.phrase();
        List<Analyzers.Word> words = Analyzers.words(phrase.analysis(), phrase.text(), Query.MAX_CLAUSES + 1);
        if (words.isEmpty()) {
            return translator.translate(phrase.wordless(), scored);
        }
        MultiPhraseQuery.Builder builder = new MultiPhraseQuery.Builder().setSlop(phrase.slop());
        List<Term> terms = new ArrayList<>();
        List<Clause> required = new ArrayList<>();
        for (Analyzers.Word word : words.subList(0, words.size() - 1)) {
            terms.add(translator.term(phrase.path(), word.text(), scored));
            builder.add(new Term[] {terms.getLast()}, word.position());
            required.add(new TermClause(terms.getLast(), null));
        }
        Term prefix = translator.term(phrase.path(), words.getLast().text(), false);
        List<Clause> endings = new ArrayList<>();
        for (Statistics.Spelling ending : translator.vocabulary().completions(prefix, asked.maxExpansions())) {
            terms.add(translator.term(phrase.path(), ending.term(), scored));
            endings.add(translator.termClause(terms.getLast(), 1, scored && words.size() == 1));
        }
        if (words.size() == 1 || endings.isEmpty()) {
            return BoolClause.anyOf(endings, 1);
        }
        builder.add(
                terms.subList(required.size(), terms.size()).toArray(Term[]::new),
                words.getLast().position());
        required.add(BoolClause.anyOf(endings, 1));
        Similarity.SimScorer similarity = scored ? translator.vocabulary().similarity(translator.boost(), terms) : null;
        translator
                .budget()
                .borrow((long) PhraseTranslator.BYTES_PER_SCORE
                        * Math.min(Window.MOST_DOCS, translator.largestSegment()));
        Clause inOrder = new LuceneClause(
                builder.build(),
                segment -> scoringBy(similarity, translator.vocabulary().searcherOf(segment)),
                similarity == null ? 0 : similarity.score(Float.MAX_VALUE, 1));
        return new BoolClause(List.of(inOrder), required, List.of(), List.of(), 0);
    }

    /** Left alone, Lucene would add up the rarities of only those endings that the segment has. */
    private static IndexSearcher scoringBy(Similarity.@Nullable SimScorer similarity, IndexSearcher searcher) {
        if (similarity != null) {
            searcher.setSimilarity(new Similarity() {
                @Override
                public Similarity.SimScorer scorer(float boost, CollectionStatistics field, TermStatistics... terms) {
                    return similarity;
                }
            });
        }
        return searcher;
    }
}
