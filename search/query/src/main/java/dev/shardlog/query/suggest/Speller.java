package dev.shardlog.query.suggest;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * How to choose other spellings of a word among the terms of one field.
 *
 * @param inspections how many of the nearest are looked at for each that is wanted
 * @param leastDocuments that a spelling must be in: a count, or below 1 a share of all. Likewise {@code mostDocuments}, for the word
 */
public record Speller(
        String path,
        Mode mode,
        int maxEdits,
        int prefixLength,
        int minWordLength,
        float accuracy,
        int inspections,
        float leastDocuments,
        float mostDocuments,
        Order order,
        int size) {
    /** Passing over those of other words is quick. */
    private static final int RESPELLINGS_IN_STEP = 32;

    static final List<String> OPTIONS = List.of(
            "field",
            "size",
            "suggest_mode",
            "max_edits",
            "prefix_length",
            "min_word_length",
            "accuracy",
            "max_inspections",
            "min_doc_freq",
            "max_term_freq",
            "sort",
            "string_distance");

    public enum Mode {
        MISSING,
        POPULAR,
        ALWAYS
    }

    public enum Order {
        SCORE,
        FREQUENCY
    }

    static Speller parse(JsonNode options) {
        Unsupported.unlessDefault(options, "string_distance", "internal");
        int edits = Json.count(options, "max_edits", 2);
        if (edits < 1 || edits > 2) {
            throw Failure.invalid("[max_edits] must be 1 or 2");
        }
        return new Speller(
                Json.scalar("field", options.path("field")),
                Json.choice(options, "suggest_mode", Mode.MISSING),
                edits,
                Json.count(options, "prefix_length", 1),
                Json.count(options, "min_word_length", 4),
                (float) Json.number(options, "accuracy", 0.5),
                Json.count(options, "max_inspections", 5),
                (float) Json.number(options, "min_doc_freq", 0),
                (float) Json.number(options, "max_term_freq", 0.01),
                Json.choice(options, "sort", Order.SCORE),
                Json.count(options, "size", Suggestion.USUAL_SIZE));
    }

    /** Whether a word that so many documents have, at least, can get any. */
    public boolean mayRespell(String word, long documents) {
        return word.codePointCount(0, word.length()) >= minWordLength && (mode != Mode.MISSING || documents == 0);
    }

    /** The best first. */
    List<Words.Near> choose(String word, Words all, int wanted, float least, SuggestSteps steps) {
        long own = all.countOf(path, word).documents();
        if (!mayRespell(word, own)
                || (mostDocuments >= 1 && own > (double) mostDocuments)
                || own > Math.ceil(mostDocuments * (float) all.documents())) {
            return List.of();
        }
        long bar = Math.max(
                mode == Mode.POPULAR ? own : 0,
                least >= 1 ? (long) least : (long) (least * (float) all.documents()) - 1);
        Set<Words.Near> found = all.near(this, word);
        steps.spend(1L + found.size() + all.respellings().size() / RESPELLINGS_IN_STEP);
        List<Words.Near> nearest = found.stream()
                .filter(near -> all.countOf(path, near.term()).documents() > bar)
                .sorted(Comparator.comparing(Words.Near::spelling))
                .toList();
        long most = (long) wanted * inspections;
        List<Words.Near> close =
                nearest.stream().filter(Words.Near::oneEdit).limit(most).toList();
        return Stream.concat(close.stream(), nearest.stream().limit(close.size() < most ? most : 0))
                .distinct()
                .sorted(bestFirst(term -> all.countOf(path, term).documents()))
                .limit(wanted)
                .toList();
    }

    Comparator<Words.Near> bestFirst(ToLongFunction<String> documents) {
        Comparator<Words.Near> nearer =
                Comparator.comparingDouble(near -> -near.spelling().likeness());
        Comparator<Words.Near> commoner = Comparator.comparingLong(near -> -documents.applyAsLong(near.term()));
        return (order == Order.SCORE ? nearer.thenComparing(commoner) : commoner.thenComparing(nearer))
                .thenComparing(Words.Near::term);
    }
}
