package dev.shardlog.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import tools.jackson.databind.JsonNode;

/** Turns a recipe into an analyser. */
public final class Recipes {
    /** For a word list in a set, with the recipe itself. Synonyms know their own size. */
    private static final long BYTES_PER_CHAR = 6;

    private static final long BUILDING_STEPS_PER_CHAR = 32;

    private Recipes() {}

    /** Refuses a recipe that is not well formed. */
    public static Analyzer build(Analysis analysis) {
        try {
            WorkMeter meter = WorkMeter.ofThread();
            meter.spendOnBuilding(BUILDING_STEPS_PER_CHAR * analysis.recipe().length());
            return meter.building(() -> {
                JsonNode json = Json.read(analysis.recipe().getBytes(UTF_8));
                long ruleChars = json.findValues("synonyms").stream()
                        .mapToLong(rules -> rules.toString().length())
                        .sum();
                Analyzer inner = build(Part.of(json));
                // Lucene checks most options only when it makes a stream.
                meter.begin(0, analysis.growth(), true);
                try (TokenStream trial = inner.tokenStream("", "")) {
                    trial.reset();
                }
                return new GuardedAnalyzer(
                        inner,
                        analysis,
                        ruleChars + BYTES_PER_CHAR * (analysis.recipe().length() - ruleChars));
            });
        } catch (IllegalArgumentException | IOException malformed) {
            throw Failure.invalid("an analyser cannot be built: " + malformed.getMessage());
        }
    }

    private static Analyzer build(Part whole) throws IOException {
        Part lowerCase = new Part("lowercase", Json.object());
        Part stop = whole.as("stop");
        List<Part> plain = whole.options().has("stopwords") ? List.of(lowerCase, stop) : List.of(lowerCase);
        return switch (whole.type()) {
            case "custom" ->
                ChainAnalyzer.of(
                        whole.parts("char_filter"), Part.of(whole.options().path("tokenizer")), whole.parts("filter"));
            case "_shingles" ->
                new FixedShingles(
                        build(Part.of(whole.options().path("of"))),
                        whole.count("words", 2),
                        whole.flag("prefixes", false));
            case "standard" -> ChainAnalyzer.of(List.of(), whole, plain);
            case "pattern" ->
                ChainAnalyzer.of(List.of(), whole, plain.subList(whole.flag("lowercase", true) ? 0 : 1, plain.size()));
            case "whitespace", "keyword" -> ChainAnalyzer.of(List.of(), whole, List.of());
            case "simple" -> ChainAnalyzer.of(List.of(), whole.as("letter"), List.of(lowerCase));
            case "stop" -> ChainAnalyzer.of(List.of(), whole.as("letter"), List.of(lowerCase, stop));
            case "snowball" -> {
                whole.only("language", "English");
                Part possessives = new Part("stemmer", Json.object().put("language", "possessive_english"));
                yield ChainAnalyzer.of(List.of(), whole.as("standard"), List.of(possessives, lowerCase, stop, whole));
            }
            default -> {
                Language language = Language.named(whole.type());
                yield language.analyzer()
                        .apply(
                                whole.words("stopwords", language.stopWords(), whole.flag("stopwords_case", false)),
                                whole.words("stem_exclusion", CharArraySet.EMPTY_SET, false));
            }
        };
    }
}
