package dev.shardlog.query.suggest;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Likelier versions of a whole text.
 *
 * @param gramSize 0 for as many words as the analyser joins
 * @param mostErrors how many words may be changed: a count, or below 1 a share
 * @param trust how likely a word that was typed is to be right
 * @param tags around the changed words; empty for no highlight
 * @param collate null if it has none. Otherwise {@code size} is how many corrections are tried
 */
record PhraseSuggestion(
        List<Speller> spellers,
        LanguageModel model,
        int size,
        int gramSize,
        float mostErrors,
        float confidence,
        float trust,
        int tokenLimit,
        List<String> tags,
        @Nullable Collate collate)
        implements Suggestion {
    private static final int MAX_SIZE = 100;
    private static final int MAX_GENERATORS = 8;
    private static final int MAX_TERMS = 10_000;
    private static final int MAX_TRIES = 500_000;
    private static final int CHARS_IN_STEP = 32;
    private static final int OPTION_BYTES = 512;

    /** A word that one place of the phrase may have. */
    private record Choice(String term, double likeness, boolean typed) {}

    private record Phrase(List<Choice> words, double score) {
        String text() {
            return words.stream().map(Choice::term).collect(Collectors.joining(" "));
        }
    }

    static PhraseSuggestion parse(JsonNode options) {
        Json.allow(
                "phrase",
                options,
                "field",
                "analyzer",
                "size",
                "shard_size",
                "gram_size",
                "max_errors",
                "confidence",
                "real_word_error_likelihood",
                "separator",
                "token_limit",
                "force_unigrams",
                "direct_generator",
                "smoothing",
                "highlight",
                "collate");
        Unsupported.unlessDefault(options, "force_unigrams", "true");
        List<JsonNode> generators = Json.elements(options.path("direct_generator"));
        generators.forEach(each -> Json.allow("direct_generator", each, Speller.OPTIONS.toArray(String[]::new)));
        int size = Json.count(options, "size", USUAL_SIZE);
        if (size < 1 || size > MAX_SIZE || generators.size() > MAX_GENERATORS) {
            throw Failure.invalid("[phrase] takes a [size] from 1 to " + MAX_SIZE + ", and at most " + MAX_GENERATORS
                    + " generators");
        }
        Suggestions.checkShardSize(options, size);
        int tried = options.has("collate") ? Json.count(options, "shard_size", Math.max(size, USUAL_SIZE)) : size;
        if (tried > MAX_SIZE) {
            throw Failure.invalid("[collate] takes a [shard_size] of at most " + MAX_SIZE);
        }
        List<String> tags = List.of();
        if (options.has("highlight")) {
            Json.allow("highlight", options.get("highlight"), "pre_tag", "post_tag");
            tags = Stream.of("pre_tag", "post_tag")
                    .map(name -> Json.scalar(name, options.get("highlight").path(name)))
                    .toList();
        }
        return new PhraseSuggestion(
                generators.isEmpty()
                        ? List.of(Speller.parse(Json.object().set("field", options.path("field"))))
                        : generators.stream().map(Speller::parse).toList(),
                LanguageModel.parse(options),
                tried,
                Json.count(options, "gram_size", 0),
                (float) Json.number(options, "max_errors", 0.5),
                (float) Json.number(options, "confidence", 1),
                (float) Json.number(options, "real_word_error_likelihood", 0.95),
                Json.count(options, "token_limit", 10),
                tags,
                options.has("collate") ? Collate.parse(options.get("collate"), size) : null);
    }

    /** For each place, the word as typed and then its other spellings. */
    private List<List<Choice>> choices(Words all, SuggestSteps steps) {
        List<Words.Typed> typed =
                all.typed().stream().filter(word -> !word.shingle()).toList();
        return typed.size() >= tokenLimit
                ? List.of()
                : typed.stream().map(word -> choices(word.term(), all, steps)).toList();
    }

    private List<Choice> choices(String word, Words all, SuggestSteps steps) {
        Map<String, Choice> choices = new LinkedHashMap<>(Map.of(word, new Choice(word, trust, true)));
        long own = all.countOf(spellers.getFirst().path(), word).documents();
        // Unless it is always wanted, another spelling must be much commoner than the word.
        float bar = own == 0 ? 0 : (float) Math.round(own * Math.log((double) own) / Math.log(5) + 1);
        for (Speller speller : spellers) {
            speller.choose(
                            word,
                            all,
                            speller.size(),
                            speller.mode() == Speller.Mode.ALWAYS ? speller.leastDocuments() : bar,
                            steps)
                    .forEach(near -> choices.putIfAbsent(
                            near.term(), new Choice(near.term(), near.spelling().likeness(), false)));
        }
        return List.copyOf(choices.values());
    }

    private int gramSizeIn(Words all) {
        return Math.min(3, gramSize > 0 ? gramSize : all.longestShingle());
    }

    @Override
    public List<String> moreTerms(Words all, SuggestSteps steps) {
        List<List<Choice>> places = choices(all, steps);
        Set<String> terms = new TreeSet<>();
        for (int first = 0; first < places.size(); first++) {
            List<String> grams = List.of("");
            for (List<Choice> next : places.subList(first, Math.min(places.size(), first + gramSizeIn(all)))) {
                if (terms.size() + (long) grams.size() * next.size() > MAX_TERMS) {
                    throw tooMany();
                }
                grams = grams.stream()
                        .flatMap(start -> next.stream()
                                .map(choice -> (start.isEmpty() ? "" : start + model.separator()) + choice.term()))
                        .toList();
                steps.spend(grams.size());
                terms.addAll(grams);
            }
        }
        terms.removeAll(all.counts().getOrDefault(model.path(), Map.of()).keySet());
        return List.copyOf(terms);
    }

    private static Failure tooMany() {
        return Failure.invalid(
                "[phrase] has too many corrections to compare; lower [max_errors], or the [size] of its generators");
    }

    @Override
    public void write(
            ArrayNode entries, String text, List<Words> indexes, SearchMemory.Reservation memory, SuggestSteps steps) {
        ArrayNode options = entries.addObject()
                .put("text", text)
                .put("offset", 0)
                .put("length", text.length())
                .putArray("options");
        Set<String> shown = new HashSet<>();
        Corrector corrector = new Corrector(steps);
        indexes.forEach(corrector::correct);
        for (Phrase phrase : corrector.best) {
            String corrected = phrase.text();
            if (shown.size() < size && shown.add(corrected)) {
                memory.add(OPTION_BYTES
                        + 8L
                                * (corrected.length()
                                        + phrase.words().size()
                                                * (long) String.join("", tags).length()));
                ObjectNode option = options.addObject().put("text", corrected);
                if (!tags.isEmpty()) {
                    option.put("highlighted", marked(phrase.words()));
                }
                option.put("score", (float) phrase.score());
            }
        }
    }

    /** Changed words that stand together share their tags. */
    private String marked(List<Choice> words) {
        IntPredicate changed =
                place -> place >= 0 && place < words.size() && !words.get(place).typed();
        return IntStream.range(0, words.size())
                .mapToObj(place -> (changed.test(place) && !changed.test(place - 1) ? tags.getFirst() : "")
                        + words.get(place).term()
                        + (changed.test(place) && !changed.test(place + 1) ? tags.getLast() : ""))
                .collect(Collectors.joining(" "));
    }

    /** Tries every phrase that has few enough changes. */
    private final class Corrector {
        final NavigableSet<Phrase> best =
                new TreeSet<>(Comparator.comparingDouble((Phrase phrase) -> -(float) phrase.score())
                        .thenComparing(Phrase::text));
        private final SuggestSteps steps;
        private List<List<Choice>> places = List.of();
        private double cutoff;
        private int room;
        private int tries;

        Corrector(SuggestSteps steps) {
            this.steps = steps;
        }

        void correct(Words all) {
            places = choices(all, steps);
            cutoff = -1;
            room += size;
            if (!places.isEmpty()) {
                extend(
                        all,
                        new ArrayList<>(),
                        0,
                        Math.max(1, mostErrors >= 1 ? (int) mostErrors : Math.round(mostErrors * places.size())));
            }
        }

        private void extend(Words all, List<Choice> start, double logScore, int changesLeft) {
            if (start.size() == places.size()) {
                // The first phrase is the one typed. As in OpenSearch, its logarithms are to the base 10 all the same.
                double score = Math.exp(logScore);
                cutoff = cutoff < 0 ? score * Math.max(0, confidence) : cutoff;
                if (score > cutoff
                        && (best.size() < room
                                || (float) score >= (float) best.last().score())) {
                    // Equal scores are told apart by their whole texts.
                    steps.spend(start.size());
                    if (best.add(new Phrase(List.copyOf(start), score)) && best.size() > room) {
                        best.removeLast();
                    }
                }
                return;
            }
            List<Choice> choices = places.get(start.size());
            for (Choice choice : changesLeft > 0 ? choices : choices.subList(0, 1)) {
                if (++tries > MAX_TRIES) {
                    throw tooMany();
                }
                steps.spend(1L + choice.term().length() / CHARS_IN_STEP);
                start.add(choice);
                List<String> gram = start.subList(Math.max(0, start.size() - gramSizeIn(all)), start.size()).stream()
                        .map(Choice::term)
                        .toList();
                extend(
                        all,
                        start,
                        logScore + Math.log10(choice.likeness() * model.likelihood(gram, all)),
                        changesLeft - (choice.typed() ? 0 : 1));
                start.removeLast();
            }
        }
    }
}
