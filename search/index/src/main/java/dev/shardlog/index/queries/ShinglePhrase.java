package dev.shardlog.index.queries;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Shingles;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.Query;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A phrase in a {@code search_as_you_type}, as the shingles that OpenSearch seeks for it.
 *
 * @param path of the multi-field that has those
 */
record ShinglePhrase(String path, List<Analyzers.Word> runs) {
    /** Null if the phrase is sought as in any text, as it is with slop, a gap, or a synonym of several words. */
    static @Nullable ShinglePhrase of(MatchPhrase phrase, List<Analyzers.Word> words) {
        Shingles shingles = phrase.shingles();
        if (shingles == null
                || shingles.role() == Shingles.Role.PREFIXES
                || phrase.slop() > 0
                || words.size() > Query.MAX_CLAUSES) {
            return null;
        }
        List<List<String>> choices = new ArrayList<>();
        for (Analyzers.Word word : words) {
            if (word.length() > 1 || word.position() > choices.size()) {
                return null;
            }
            if (word.position() == choices.size()) {
                choices.add(new ArrayList<>());
            }
            choices.getLast().add(word.text());
        }
        if (shingles.role() == Shingles.Role.SHINGLES) {
            return new ShinglePhrase(phrase.path(), words);
        }
        int size = Math.min(choices.size(), shingles.words());
        return size == 1 ? null : joining(phrase.path(), choices, size);
    }

    static boolean isAmongStarts(MatchPhrase phrase) {
        return phrase.shingles() instanceof Shingles(Shingles.Role role, int _) && role == Shingles.Role.PREFIXES;
    }

    /** For a phrase of several words, or an unfinished one, among the starts of shingles. */
    static Clause misfit(MatchPhrase phrase) {
        if (phrase.lenient()) {
            return Clause.NOTHING;
        }
        throw Failure.invalid("[" + phrase.path() + "] takes no phrase of several words and no phrase prefix; search ["
                + Mapping.parentOf(phrase.path()) + "]");
    }

    /** Null if the synonyms make more shingles than a query may have. */
    private static @Nullable ShinglePhrase joining(String path, List<List<String>> choices, int size) {
        List<Analyzers.Word> runs = new ArrayList<>();
        for (int start = 0; start + size <= choices.size(); start++) {
            List<String> texts = choices.get(start);
            for (List<String> next : choices.subList(start + 1, start + size)) {
                if (runs.size() + texts.size() * next.size() > Query.MAX_CLAUSES) {
                    return null;
                }
                texts = texts.stream()
                        .flatMap(text -> next.stream().map(word -> text + " " + word))
                        .toList();
            }
            for (String text : texts) {
                runs.add(new Analyzers.Word(text, start, 1));
            }
        }
        return new ShinglePhrase(path + "." + Shingles.nameOf(size), runs);
    }

    Clause whole(Translator translator, boolean scored) throws IOException {
        GraphTranslator graph = new GraphTranslator(translator, scored);
        if (!GraphTranslator.isNeededFor(runs)) {
            return PhraseTranslator.translate(translator, path, runs, 0, scored);
        }
        return graph.anyOrInOrder(graph.byPosition(path, runs), 0);
    }

    /** The starts of shingles are indexed, so {@code mostEndings} holds only for a longer one. */
    Clause unfinished(Translator translator, int mostEndings, boolean scored) throws IOException {
        int end = runs.getLast().position();
        List<Analyzers.Word> finished =
                runs.stream().filter(run -> run.position() < end).toList();
        List<String> starts =
                runs.stream().skip(finished.size()).map(Analyzers.Word::text).toList();
        if (starts.stream().anyMatch(start -> start.length() > Shingles.PREFIX_CHARS)) {
            return PhrasePrefixTranslator.translate(translator, path, runs, 0, mostEndings, scored);
        }
        GraphTranslator graph = new GraphTranslator(translator, scored);
        String prefixes = Mapping.parentOf(path) + "." + Shingles.OF_PREFIXES;
        return end == 0 ? graph.synonyms(prefixes, starts) : graph.endingElsewhere(path, finished, prefixes, starts);
    }
}
