package dev.shardlog.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.FilteringTokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.custom.CustomAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** No text may stop or stall the thread that indexes it, nor change what becomes of the next. JSON is written with single quotes. */
class GuardedAnalyzerTest {
    private static Analyzer analyzer(String json) {
        return Recipes.build(new Mapping("", 0, Map.of())
                .analyses()
                .define(Json.read(json.replace('\'', '"').getBytes(UTF_8))));
    }

    private static List<String> words(Analyzer analyzer, String text) throws IOException {
        return TokenLister.list(analyzer, List.of(text), 0).findValuesAsString("token");
    }

    /** It throws at one word, and from then on at every word, as a filter whose {@code reset} misses some state would. */
    private static Analyzer brittle(Runnable trouble) {
        return new Analyzer() {
            @Override
            protected TokenStreamComponents createComponents(String field) {
                Tokenizer words = new WhitespaceTokenizer();
                return new TokenStreamComponents(words, new FilteringTokenFilter(words) {
                    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
                    private boolean poisoned;

                    @Override
                    protected boolean accept() {
                        poisoned |= term.toString().equals("poison");
                        if (poisoned) {
                            trouble.run();
                        }
                        return true;
                    }
                });
            }
        };
    }

    static Stream<Runnable> troubles() {
        return Stream.of(
                () -> {
                    throw new ArrayIndexOutOfBoundsException();
                },
                () -> {
                    throw new StackOverflowError();
                });
    }

    @ParameterizedTest
    @MethodSource("troubles")
    void aFilterThatThrowsRefusesItsTextAndLeavesTheNextAlone(Runnable trouble) throws IOException {
        Analyzer guarded = new GuardedAnalyzer(brittle(trouble), Analysis.STANDARD, 0);
        assertThatThrownBy(() -> words(guarded, "oak poison desk"))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("a part of the analyser fails");
        assertThat(words(guarded, "steel desk")).containsExactly("steel", "desk");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            {'tokenizer':'classic'}                                                                   ; a-
            {'tokenizer':{'type':'uax_url_email','max_token_length':8192}}                            ; a/
            {'char_filter':'html_strip','tokenizer':'keyword'}                                        ; <?
            {'tokenizer':'keyword','char_filter':{'type':'pattern_replace','pattern':'(a?){99}.*b|a'}} ; a
            """)
    void aTextThatWouldBeReadOverAndOverIsRefused(String recipe, String piece) throws IOException {
        Analyzer analyzer = analyzer(recipe);
        assertThatThrownBy(() -> words(analyzer, piece.repeat(100_000))).hasMessageContaining("too many steps");
        assertThat(words(analyzer, "elm")).containsExactly("elm");
    }

    @Test
    void aTextThatGrowsIsKeptWholeWhateverCameBefore() throws IOException {
        String recipe = "{'tokenizer':'keyword','char_filter':{'type':'mapping','mappings':['a=>bbbbbbbb']}}";
        Analyzer used = analyzer(recipe);
        var _ = words(used, "x".repeat(30_000));
        assertThat(words(used, "a".repeat(2000))).containsExactly("b".repeat(16_000));
    }

    /** The words or the refusal, and the steps. */
    private static List<Object> outcome(Analyzer analyzer, String text) throws IOException {
        long before = WorkMeter.ofThread().steps();
        Object made;
        try {
            made = words(analyzer, text);
        } catch (Failure refused) {
            made = refused.getMessage();
        }
        return List.of(made, WorkMeter.ofThread().steps() - before);
    }

    @ParameterizedTest
    @CsvSource({"8,1000", "8,30000", "120,1000", "120,30000"})
    void whatAGrowingTextGivesAndCostsOwesNothingToEarlierTexts(int growth, int earlier) throws IOException {
        String recipe =
                "{'tokenizer':'keyword','char_filter':{'type':'mapping','mappings':['a=>" + "b".repeat(growth) + "']}}";
        Analyzer used = analyzer(recipe);
        for (int length : List.of(2000, 3, 200)) {
            var _ = words(used, "x".repeat(earlier));
            assertThat(outcome(used, "a".repeat(length))).isEqualTo(outcome(analyzer(recipe), "a".repeat(length)));
        }
    }

    @ParameterizedTest
    @CsvSource({"x,30000", "a,2000", "a,30000"})
    void aTextThatWasOrGrewLongLeavesNoBufferBehind(String letter, int length) throws IOException {
        Analyzer used = analyzer("{'tokenizer':'keyword','char_filter':{'type':'mapping','mappings':['a=>bbbbbbbb']}}");
        var _ = outcome(used, letter.repeat(length));
        try (TokenStream next = used.tokenStream("", "elm")) {
            assertThat(next.getAttribute(CharTermAttribute.class).buffer().length)
                    .isLessThan(1000);
        }
    }

    @Test
    void gramsAreLucenes() throws IOException {
        Random random = new Random(1);
        for (int i = 0; i < 2000; i++) {
            int least = 1 + random.nextInt(3);
            int most = least + random.nextInt(3);
            boolean keeps = random.nextBoolean();
            Analyzer lucenes = CustomAnalyzer.builder()
                    .withTokenizer("whitespace")
                    .addTokenFilter(
                            "ngram",
                            "minGramSize",
                            "" + least,
                            "maxGramSize",
                            "" + most,
                            "preserveOriginal",
                            "" + keeps)
                    .build();
            Analyzer ours = analyzer(
                    "{'tokenizer':'whitespace','filter':{'type':'ngram','min_gram':%d,'max_gram':%d,'preserve_original':%b}}"
                            .formatted(least, most, keeps));
            List<String> texts = Stream.generate(() -> random.ints(random.nextInt(20), 0, 4)
                            .mapToObj(List.of("a", "b", "😀", " ")::get)
                            .collect(Collectors.joining()))
                    .limit(2)
                    .toList();
            assertThat(TokenLister.list(ours, texts, 1)).isEqualTo(TokenLister.list(lucenes, texts, 1));
        }
    }
}
