package dev.shardlog.index.analysis;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.Reader;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.TokenizerFactory;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.LetterTokenizer;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenizer;
import org.apache.lucene.analysis.ngram.NGramTokenizer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;

/** The tokenizers, by OpenSearch's names. */
final class Tokenizers {
    /** Each thread keeps a buffer of this length. */
    private static final int LONGEST_WORD = 8192;

    private Tokenizers() {}

    static Supplier<Tokenizer> of(Part part) throws IOException {
        Map<String, String> longest = Map.of(
                part.type().equals("whitespace") ? "maxTokenLen" : "maxTokenLength",
                Integer.toString(
                        part.count("max_token_length", StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH, LONGEST_WORD)));
        return switch (part.type()) {
            case "standard", "classic", "whitespace" -> stock(part.type(), longest);
            case "uax_url_email" -> stock("uax29_url_email", longest);
            case "keyword" -> KeywordTokenizer::new;
            case "letter", "lowercase" -> LetterTokenizer::new;
            case "ngram", "edge_ngram" -> grams(part);
            case "path_hierarchy" ->
                stock(
                        part.type(),
                        Map.of(
                                "delimiter", part.text("delimiter", "/"),
                                "replace", part.text("replacement", part.text("delimiter", "/")),
                                "reverse", part.text("reverse", "false"),
                                "skip", part.text("skip", "0")));
            case "pattern" -> {
                TextPattern pattern = new TextPattern(part, part.text("pattern", "\\W+"));
                int group = pattern.group(part.text("group", "-1"));
                yield () -> new PatternWords(pattern, group);
            }
            default -> throw Failure.invalid("the tokenizer [" + part.type() + "] is not supported");
        };
    }

    /** Charges for what it may read past the start of a word, and then go back. */
    static UnaryOperator<Reader> rescansOf(Part part) {
        int longest = part.count("max_token_length", StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH);
        return switch (part.type()) {
            case "classic" -> Rescans::ofClassic;
            case "uax_url_email" -> text -> Rescans.ofWords(text, longest);
            case "standard" ->
                longest > StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH
                        ? text -> Rescans.ofWords(text, longest)
                        : text -> text;
            default -> text -> text;
        };
    }

    private static Supplier<Tokenizer> stock(String name, Map<String, String> options) {
        return TokenizerFactory.forName(name.replace("_", ""), new HashMap<>(options))::create;
    }

    private static Supplier<Tokenizer> grams(Part part) {
        int least = part.count("min_gram", 1);
        int most = part.longestGram(2);
        IntPredicate inWord = part.texts("token_chars").stream()
                .distinct()
                .map(kind -> charsOf(kind, part))
                .reduce(IntPredicate::or)
                .orElse(point -> true);
        if (part.type().equals("ngram")) {
            return () -> new NGramTokenizer(least, most) {
                @Override
                protected boolean isTokenChar(int point) {
                    return inWord.test(point);
                }
            };
        }
        return () -> new EdgeNGramTokenizer(least, most) {
            @Override
            protected boolean isTokenChar(int point) {
                return inWord.test(point);
            }
        };
    }

    private static IntPredicate charsOf(String kind, Part part) {
        return switch (kind) {
            case "letter" -> Character::isLetter;
            case "digit" -> Character::isDigit;
            case "whitespace" -> Character::isWhitespace;
            case "punctuation" ->
                ofTypes(
                        Character.START_PUNCTUATION,
                        Character.END_PUNCTUATION,
                        Character.OTHER_PUNCTUATION,
                        Character.CONNECTOR_PUNCTUATION,
                        Character.DASH_PUNCTUATION,
                        Character.INITIAL_QUOTE_PUNCTUATION,
                        Character.FINAL_QUOTE_PUNCTUATION);
            case "symbol" ->
                ofTypes(
                        Character.CURRENCY_SYMBOL,
                        Character.MATH_SYMBOL,
                        Character.OTHER_SYMBOL,
                        Character.MODIFIER_SYMBOL);
            case "custom" ->
                String.join("", part.requiredTexts("custom_token_chars"))
                        .codePoints()
                        .boxed()
                        .collect(Collectors.toSet())::contains;
            default -> throw Failure.invalid("[token_chars] [" + kind + "] is not supported");
        };
    }

    private static IntPredicate ofTypes(int... types) {
        int mask = IntStream.of(types).map(type -> 1 << type).sum();
        return point -> (mask & (1 << Character.getType(point))) != 0;
    }
}
