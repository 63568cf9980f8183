package dev.shardlog.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No recipe that is accepted may fail on a text, or make work without bound of it. JSON is written with single quotes. */
class RecipesTest {
    private static final List<String> CHAR_FILTERS = List.of(
            "'html_strip'",
            "{'type':'mapping','mappings':['a=>bbbb','c=>']}",
            "{'type':'pattern_replace','pattern':'b*','replacement':'-$0-'}",
            "{'type':'pattern_replace','pattern':'^.|(x)?-+','replacement':'$1'}");
    private static final List<String> TOKENIZERS = List.of(
            "'standard'",
            "'keyword'",
            "'whitespace'",
            "'ngram'",
            "'path_hierarchy'",
            "'pattern'",
            "{'type':'pattern','pattern':'(a)|b*','group':1}");
    private static final List<String> FILTERS = List.of(
            "'stop'",
            "'shingle'",
            "'word_delimiter'",
            "'unique'",
            "'flatten_graph'",
            "'reverse'",
            "'trim'",
            "'stemmer'",
            "'keyword_repeat'",
            "'edge_ngram'",
            "'cjk_bigram'",
            "'asciifolding'",
            "'remove_duplicates'",
            "{'type':'truncate','length':1}",
            "{'type':'length','min':2}",
            "{'type':'word_delimiter_graph','catenate_all':true,'preserve_original':true}",
            "{'type':'pattern_replace','pattern':'.*'}",
            "{'type':'synonym','lenient':true,'synonyms':['x, b the x']}",
            "{'type':'synonym_graph','lenient':true,'synonyms':['x, b the x','x b=>x x x']}");
    private static final List<String> PIECES = List.of(
            "a", "b", "c", "x", " x ", " b ", " the ", " ", "-", "/", "<b>", "&amp;", "A1", "é", "東京", "😀", "\ud83d");

    private static Analysis analysis(String json) {
        return new Mapping("", 0, Map.of())
                .analyses()
                .define(Json.read(json.replace('\'', '"').getBytes(UTF_8)));
    }

    private static List<Analyzers.Word> words(String json, String text) throws IOException {
        return Analyzers.words(analysis(json), text, Integer.MAX_VALUE);
    }

    private static String some(Random random, List<String> choices, int count, String between) {
        return random.ints(count, 0, choices.size()).mapToObj(choices::get).collect(Collectors.joining(between));
    }

    @Test
    void generatedChainsGiveWordsThatAnIndexCanHoldWhateverCameBefore() throws IOException {
        Random random = new Random(1);
        Set<String> refused = new TreeSet<>();
        for (int i = 0; i < 3000; i++) {
            String json = "{'char_filter':[%s],'tokenizer':%s,'filter':[%s]}"
                    .formatted(
                            some(random, CHAR_FILTERS, random.nextInt(3), ","),
                            some(random, TOKENIZERS, 1, ""),
                            some(random, FILTERS, random.nextInt(5), ","));
            List<String> texts = Stream.generate(() -> some(random, PIECES, random.nextInt(16), ""))
                    .limit(8)
                    .toList();
            Map<String, Optional<List<Analyzers.Word>>> first = new HashMap<>();
            for (String text :
                    Stream.concat(texts.stream(), texts.reversed().stream()).toList()) {
                Optional<List<Analyzers.Word>> words =
                        assertDoesNotThrow(() -> wordsUnlessTooCostly(json, text), json + " on [" + text + "]");
                assertThat(words).as("%s on [%s]", json, text).isEqualTo(first.computeIfAbsent(text, unseen -> words));
                assertThat(words.orElse(List.of())).as("%s on [%s]", json, text).allMatch(word -> word.position() >= 0);
                if (words.isEmpty()) {
                    refused.add(i + "/" + texts.indexOf(text));
                }
            }
        }
        assertThat(refused)
                .as("by chain and text: only where replacements and grams blow up the rules of synonyms too")
                .containsExactlyInAnyOrder(
                        "2377/2", "2377/3", "2377/5", "2377/6", "2821/0", "2821/1", "2821/2", "2821/4", "2821/7");
    }

    private static Optional<List<Analyzers.Word>> wordsUnlessTooCostly(String json, String text) throws IOException {
        try {
            return Optional.of(words(json, text));
        } catch (Failure refused) {
            assertThat(refused).hasMessageContaining("too many steps");
            return Optional.empty();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            {'type':'pattern_replace','pattern':'((a{999}){999}){999}'}    ; written out
            {'type':'pattern_replace','pattern':'(?<=a)b'}                 ; is not supported
            {'type':'pattern_replace','pattern':'[a-z&&[^b]]'}             ; combines classes
            {'type':'pattern_replace','pattern':'a','replacement':'$1'}    ; a number that the pattern has
            {'type':'synonym','synonyms_path':'synonyms.txt'}              ; [synonyms_path]
            {'type':'synonym','synonyms':['a => b => c']}                  ; [synonyms] cannot be read
            {'type':'ngram','min_gram':3,'max_gram':2}                     ; cannot be built
            {'type':'ngram','max_gram':99},{'type':'ngram','max_gram':99}  ; words of each character
            {'type':'stemmer','language':'klingon'}                        ; cannot be built
            'hunspell'                                                     ; [hunspell]
            """)
    void aFilterThatCannotBeBoundedOrBuiltIsRefused(String filters, String reason) {
        assertThatThrownBy(() -> Recipes.build(analysis("{'tokenizer':'standard','filter':[" + filters + "]}")))
                .isInstanceOf(Failure.class)
                .hasMessageContaining(reason);
    }

    @Test
    void shinglesAreMadeOfWordsWhoseOffsetsGoBack() throws IOException {
        String filters = "{'type':'asciifolding','preserve_original':true},'word_delimiter','shingle'";
        assertThat(words("{'tokenizer':'whitespace','filter':[" + filters + "]}", "crème-brûlée set"))
                .map(Analyzers.Word::text)
                .contains("creme brulee", "crème brûlée", "brûlée set");
    }

    @Test
    void aRuleOfThousandsOfSynonymsIsRefusedBeforeItsPairsAreMade() {
        String rule = IntStream.range(0, 50_000).mapToObj(n -> "w" + n).collect(Collectors.joining(","));
        assertThatThrownBy(() ->
                        words("{'tokenizer':'standard','filter':{'type':'synonym','synonyms':['" + rule + "']}}", ""))
                .hasMessageContaining("a word and its [synonyms]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(a+)+b", "(a|b)*c"})
    void aPatternThatWouldBacktrackEndsOnALongText(String pattern) throws IOException {
        assertThat(words("{'tokenizer':{'type':'pattern','pattern':'" + pattern + "'}}", "a".repeat(200_000)))
                .hasSize(1);
    }

    @Test
    void aPatternThatRereadsALongTextRefusesIt() {
        assertThatThrownBy(() -> words("{'tokenizer':{'type':'pattern','pattern':'a.*b|a'}}", "a".repeat(200_000)))
                .hasMessageContaining("too many steps");
    }

    @Test
    void replacementsThatMultiplyEachOtherAreRefused() {
        String doubling = String.join(
                ",", Collections.nCopies(20, "{'type':'pattern_replace','pattern':'a','replacement':'aaaaaaaa'}"));
        String recipe = "{'char_filter':[" + doubling + "],'tokenizer':'keyword','filter':[" + doubling + "]}";
        for (String text : List.of("a", "a" + "b".repeat(30_000))) {
            assertThatThrownBy(() -> words(recipe, text)).hasMessageContaining("too many steps");
        }
    }
}
