package dev.shardlog.index.queries;

import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.PhrasePrefix;
import dev.shardlog.query.queries.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.IOFunction;

/** Translates a {@code match_phrase_prefix}. Its last word stands for the first terms of the whole index that start so. */
final class PhrasePrefixTranslator {
    private PhrasePrefixTranslator() {}

    static Clause translate(Translator translator, PhrasePrefix asked, boolean scored) throws IOException {
        MatchPhrase phrase = asked.phrase();
        List<Analyzers.Word> words = Analyzers.words(phrase.analysis(), phrase.text(), Query.MAX_CLAUSES + 1);
        if (words.isEmpty()) {
            return translator.translate(phrase.wordless(), scored);
        }
        if (ShinglePhrase.isAmongStarts(phrase)) {
            return ShinglePhrase.misfit(phrase);
        }
        ShinglePhrase shingles = ShinglePhrase.of(phrase, words);
        if (shingles != null) {
            return shingles.unfinished(translator, asked.maxExpansions(), scored);
        }
        IOFunction<List<Analyzers.Word>, Clause> inOrder =
                path -> translate(translator, phrase.path(), path, phrase.slop(), asked.maxExpansions(), scored);
        Clause paths = !GraphTranslator.isNeededFor(words)
                ? null
                : new GraphTranslator(translator, scored)
                        .paths(
                                phrase,
                                last -> endings(
                                        translator, phrase.path(), List.of(last), asked.maxExpansions(), scored),
                                inOrder);
        return paths != null ? paths : inOrder.apply(words);
    }

    static Clause translate(
            Translator translator, String path, List<Analyzers.Word> words, int slop, int mostEndings, boolean scored)
            throws IOException {
        GraphTranslator graph = new GraphTranslator(translator, scored);
        NavigableMap<Integer, List<Term>> terms = graph.byPosition(path, words);
        List<Term> endings = endings(translator, path, terms.sequencedValues().getLast(), mostEndings, scored);
        terms.put(terms.lastKey(), endings);
        return graph.anyOrInOrder(terms, slop);
    }

    private static List<Term> endings(Translator translator, String path, List<Term> prefixes, int most, boolean scored)
            throws IOException {
        List<Term> endings = new ArrayList<>();
        for (Statistics.Spelling ending : translator.vocabulary().completions(prefixes, most)) {
            endings.add(translator.term(path, ending.term(), scored));
        }
        return endings;
    }
}
