package dev.shardlog.index.analysis;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenFilterFactory;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.KeepWordFilter;
import org.apache.lucene.analysis.miscellaneous.LengthFilter;
import org.apache.lucene.analysis.miscellaneous.LimitTokenCountFilter;
import org.apache.lucene.analysis.miscellaneous.SetKeywordMarkerFilter;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenFilter;
import org.apache.lucene.analysis.reverse.ReverseStringFilter;
import org.apache.lucene.analysis.shingle.ShingleFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.util.ElisionFilter;

/** The token filters, by OpenSearch's names. */
final class TokenFilters {
    private static final int LONGEST_SHINGLE = 8;
    private static final int LONGEST_SEPARATOR = 16;

    private TokenFilters() {}

    /** @param rules reads the rules of synonyms */
    static UnaryOperator<TokenStream> of(Part part, Analyzer rules) throws IOException {
        boolean keepsOriginal = part.flag("preserve_original", false);
        return switch (part.type()) {
            case "uppercase",
                    "trim",
                    "porter_stem",
                    "kstem",
                    "apostrophe",
                    "classic",
                    "decimal_digit",
                    "cjk_width",
                    "keyword_repeat",
                    "scandinavian_folding",
                    "scandinavian_normalization",
                    "arabic_normalization",
                    "bengali_normalization",
                    "german_normalization",
                    "hindi_normalization",
                    "indic_normalization",
                    "persian_normalization",
                    "serbian_normalization",
                    "sorani_normalization",
                    "arabic_stem",
                    "brazilian_stem",
                    "czech_stem",
                    "german_stem" -> stock(part.type(), Map.of());
            case "lowercase" ->
                part.options().has("language")
                        ? stock(part.text("language", "") + "lowercase", Map.of())
                        : LowerCaseFilter::new;
            case "flatten_graph" -> Flattened::of;
            case "reverse" -> ReverseStringFilter::new;
            case "asciifolding" -> in -> new ASCIIFoldingFilter(in, keepsOriginal);
            case "length" -> in -> new LengthFilter(in, part.count("min", 0), part.count("max", Integer.MAX_VALUE));
            case "limit" -> in -> new LimitTokenCountFilter(in, part.count("max_token_count", 1));
            case "truncate" -> {
                int length = part.count("length", 10);
                yield in -> new Respelled(in, word -> word.substring(0, Math.min(length, word.length())));
            }
            // Lucene's clears a table as large as its fullest position for every word.
            case "remove_duplicates" -> in -> new Unique(in, true);
            case "unique" -> in -> new Unique(in, part.flag("only_on_same_position", false));
            case "ngram" -> in -> new Grams(in, part.count("min_gram", 1), part.longestGram(2), keepsOriginal);
            case "edge_ngram" -> {
                UnaryOperator<TokenStream> turn =
                        part.text("side", "front").equals("back") ? ReverseStringFilter::new : in -> in;
                yield in -> turn.apply(new EdgeNGramTokenFilter(
                        turn.apply(in),
                        part.count("min_gram", 1),
                        part.longestGram(part.options().isObject() ? 2 : 1),
                        keepsOriginal));
            }
            case "shingle" -> in -> shingles(part, in);
            case "cjk_bigram" -> {
                Map<String, String> options =
                        new HashMap<>(Map.of("outputUnigrams", part.text("output_unigrams", "false")));
                part.texts("ignored_scripts").forEach(script -> options.put(script, "false"));
                yield stock(part.type(), options);
            }
            case "stop" -> {
                part.only("remove_trailing", "true");
                CharArraySet words = part.words(
                        "stopwords", EnglishAnalyzer.ENGLISH_STOP_WORDS_SET, part.flag("ignore_case", false));
                yield in -> new StopFilter(in, words);
            }
            case "keep" -> {
                CharArraySet words =
                        new CharArraySet(part.requiredTexts("keep_words"), part.flag("keep_words_case", false));
                yield in -> new KeepWordFilter(in, words);
            }
            case "keyword_marker" -> {
                CharArraySet words = new CharArraySet(part.requiredTexts("keywords"), part.flag("ignore_case", false));
                yield in -> new SetKeywordMarkerFilter(in, words);
            }
            case "elision" -> {
                CharArraySet articles = part.words(
                        "articles",
                        FrenchAnalyzer.DEFAULT_ARTICLES,
                        part.flag("articles_case", !part.options().isObject()));
                yield in -> new ElisionFilter(in, articles);
            }
            case "pattern_replace" -> {
                TextPattern pattern = new TextPattern(
                        part, Json.scalar("pattern", part.options().path("pattern")));
                boolean all = part.flag("all", true);
                yield in -> new Respelled(in, word -> pattern.replace(word, all, (textEnd, resultEnd) -> {}));
            }
            case "dictionary_decompounder" -> Compounds.of(part);
            case "stemmer" -> Stemmers.named(part.text("language", part.text("name", "porter")));
            case "snowball" -> Stemmers.snowball(part.text("language", part.text("name", "English")));
            case "stemmer_override" -> Stemmers.overriding(part);
            case "word_delimiter", "word_delimiter_graph" -> WordDelimiters.of(part);
            case "synonym", "synonym_graph" -> Synonyms.of(part, rules);
            default -> throw Failure.invalid("the filter [" + part.type() + "] is not supported");
        };
    }

    /** One of Lucene's, by its own name apart from case and underscores. */
    static UnaryOperator<TokenStream> stock(String name, Map<String, String> options) {
        String known = name.replace("_", "");
        if (TokenFilterFactory.availableTokenFilters().stream().noneMatch(known::equalsIgnoreCase)) {
            throw Failure.invalid("the filter [" + name + "] is not supported");
        }
        return TokenFilterFactory.forName(known, new HashMap<>(options))::create;
    }

    private static TokenStream shingles(Part part, TokenStream in) {
        String separator = part.text("token_separator", " ");
        String filler = part.text("filler_token", "_");
        if (Math.max(separator.length(), filler.length()) > LONGEST_SEPARATOR) {
            throw Failure.invalid(
                    "[token_separator] and [filler_token] may have at most " + LONGEST_SEPARATOR + " characters");
        }
        ShingleFilter filter = new ShingleFilter(
                new LateEnds(in),
                part.count("min_shingle_size", 2),
                part.count("max_shingle_size", 2, LONGEST_SHINGLE));
        filter.setOutputUnigrams(part.flag("output_unigrams", true));
        filter.setOutputUnigramsIfNoShingles(part.flag("output_unigrams_if_no_shingles", false));
        filter.setTokenSeparator(separator);
        filter.setFillerToken(filler);
        return filter;
    }

    /**
     * Lets no word end before an earlier one starts, as the parts of a word's second form would. A shingle runs from its first
     * word's start to its last word's end, and Lucene throws if that is backward.
     */
    private static final class LateEnds extends TokenFilter {
        private final OffsetAttribute place = addAttribute(OffsetAttribute.class);
        private int latestStart;

        LateEnds(TokenStream input) {
            super(input);
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (!input.incrementToken()) {
                return false;
            }
            latestStart = Math.max(latestStart, place.startOffset());
            place.setOffset(place.startOffset(), Math.max(latestStart, place.endOffset()));
            return true;
        }

        @Override
        public void reset() throws IOException {
            super.reset();
            latestStart = 0;
        }
    }

    private static final class Respelled extends TokenFilter {
        private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
        private final UnaryOperator<String> respell;

        Respelled(TokenStream input, UnaryOperator<String> respell) {
            super(input);
            this.respell = respell;
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (!input.incrementToken()) {
                return false;
            }
            String word = respell.apply(term.toString());
            term.setEmpty().append(word);
            return true;
        }
    }

    private static final class Unique extends TokenFilter {
        private static final int FEW_WORDS = 1 << 16;

        /** The words that it remembers take heap, which this bounds. */
        private static final int STEPS_TO_KEEP = 512;

        private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
        private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
        private final boolean perPosition;
        private Set<String> seen = new HashSet<>();

        Unique(TokenStream input, boolean perPosition) {
            super(input);
            this.perPosition = perPosition;
        }

        @Override
        public boolean incrementToken() throws IOException {
            while (input.incrementToken()) {
                if (perPosition && step.getPositionIncrement() > 0) {
                    seen = new HashSet<>();
                }
                if (seen.add(term.toString())) {
                    WorkMeter.ofThread().spend(seen.size() > FEW_WORDS ? STEPS_TO_KEEP : 0);
                    return true;
                }
            }
            return false;
        }

        @Override
        public void close() throws IOException {
            super.close();
            seen = new HashSet<>();
        }
    }
}
