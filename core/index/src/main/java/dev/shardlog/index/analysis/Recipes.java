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

/** Turns a recipe into an analyser. */
public final class Recipes {
    private Recipes() {}

    /** Refuses a recipe that is not well formed. */
    public static Analyzer build(Analysis analysis) {
        try {
            return WorkMeter.ofThread().uncounted(() -> {
                Analyzer analyzer = new GuardedAnalyzer(
                        build(Part.of(Json.read(analysis.recipe().getBytes(UTF_8))), analysis.growth()), analysis);
                // Lucene checks most options only when it makes a stream.
                try (TokenStream trial = analyzer.tokenStream("", "")) {
                    trial.reset();
                }
                return analyzer;
            });
        } catch (IllegalArgumentException | IOException malformed) {
            throw Failure.invalid("an analyser cannot be built: " + malformed.getMessage());
        }
    }

    private static Analyzer build(Part whole, int growth) throws IOException {
        Part lowerCase = new Part("lowercase", Json.object());
        Part stop = whole.as("stop");
        List<Part> plain = whole.options().has("stopwords") ? List.of(lowerCase, stop) : List.of(lowerCase);
        return switch (whole.type()) {
            case "custom" ->
                ChainAnalyzer.of(
                        whole.parts("char_filter"),
                        Part.of(whole.options().path("tokenizer")),
                        whole.parts("filter"),
                        growth);
            case "_shingles" ->
                new FixedShingles(
                        build(Part.of(whole.options().path("of")), growth),
                        whole.count("words", 2),
                        whole.flag("prefixes", false));
            case "standard" -> ChainAnalyzer.of(List.of(), whole, plain, growth);
            case "pattern" ->
                ChainAnalyzer.of(
                        List.of(), whole, plain.subList(whole.flag("lowercase", true) ? 0 : 1, plain.size()), growth);
            case "whitespace", "keyword" -> ChainAnalyzer.of(List.of(), whole, List.of(), growth);
            case "simple" -> ChainAnalyzer.of(List.of(), whole.as("letter"), List.of(lowerCase), growth);
            case "stop" -> ChainAnalyzer.of(List.of(), whole.as("letter"), List.of(lowerCase, stop), growth);
            case "snowball" -> {
                whole.only("language", "English");
                Part possessives = new Part("stemmer", Json.object().put("language", "possessive_english"));
                yield ChainAnalyzer.of(
                        List.of(), whole.as("standard"), List.of(possessives, lowerCase, stop, whole), growth);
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
