package dev.shardlog.indexer.apply;

import static dev.shardlog.indexer.Shops.analyzer;
import static dev.shardlog.indexer.Shops.joined;
import static dev.shardlog.indexer.Shops.normalizer;
import static dev.shardlog.indexer.Shops.synonyms;
import static dev.shardlog.indexer.Shops.upsert;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.Shops;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A text is indexed whole, or its document's rejection is on record. JSON is written with single quotes. */
class WholeTextsTest {
    private static final String TEXT = "{'f':{'type':'text'},'price':{'type':'long'}}";
    private static final String KEYWORD = "{'f':{'type':'keyword','normalizer':'own'},'price':{'type':'long'}}";
    private static final String LONGER =
            "{'type':'pattern_replace','pattern':'1','replacement':'" + "x".repeat(500) + "'}";

    private static Shops shops(String analysis, String properties) {
        return new Shops(new Rig(1, 1, 2, 2, 1).apart(), analysis, properties);
    }

    static Stream<Arguments> ordinary() {
        byte[] image = new byte[150_000];
        new Random(1).nextBytes(image);
        String inline = "<img src=data:image/png;base64," + Base64.getEncoder().encodeToString(image) + ">";
        return Stream.of(
                Arguments.of("{'tokenizer':'classic'}", inline),
                Arguments.of("{'tokenizer':'classic'}", joined(20_000, n -> "" + n) + " " + "-".repeat(20_000)),
                Arguments.of("{'tokenizer':{'type':'uax_url_email','max_token_length':8192}}", inline),
                Arguments.of("{'tokenizer':{'type':'standard','max_token_length':8192}}", inline),
                Arguments.of(
                        "{'tokenizer':'standard','filter':[" + synonyms("synonym", 100) + ",'lowercase']}",
                        "tv ".repeat(500)),
                Arguments.of(
                        "{'tokenizer':'standard','char_filter':{'type':'mapping','mappings':['*=>five_star_rating']}}",
                        "* ".repeat(2000)),
                Arguments.of(
                        "{'tokenizer':'standard','char_filter':{'type':'pattern_replace','pattern':'[*]','replacement':'five star rating'}}",
                        "* ".repeat(2000)),
                Arguments.of("{'tokenizer':'keyword','filter':'word_delimiter'}", "desk ".repeat(8000)));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("ordinary")
    void theWordsAroundALongStretchAreFound(String analyzer, String stretch) {
        Shops shops = shops(analyzer(analyzer), TEXT);
        shops.rig.appendAll(List.of(upsert("1", "{'f':'oak " + stretch + " walnut'}")));
        assertThat(shops.count("shop", "{'match':{'f':{'query':'oak walnut','operator':'and'}}}"))
                .isOne();
    }

    @Test
    void everySynonymOfACompletionIsSuggested() {
        Shops shops = shops(
                analyzer("{'tokenizer':'standard','filter':" + synonyms("synonym", 40) + "}"),
                "{'f':{'type':'completion','analyzer':'default'}}");
        shops.rig.appendAll(List.of(upsert("1", "{'f':'tv stand'}")));
        shops.rig.world.runFor(Duration.ofSeconds(3));
        for (int n = 0; n < 40; n++) {
            String search = "{'suggest':{'s':{'prefix':'television" + n + " st','completion':{'field':'f'}}}}";
            assertThat(shops.rig.search("shop", Shops.json(search)).at("/suggest/s/0/options"))
                    .hasSize(1);
        }
    }

    static Stream<Arguments> titles() {
        String grams = "{'type':'edge_ngram','min_gram':1,'max_gram':20}";
        String bowls = "Stainless steel kitchen mixing bowl set";
        String parts =
                "{'type':'word_delimiter_graph','catenate_all':true,'catenate_words':true,'catenate_numbers':true,'preserve_original':true}";
        return Stream.of(
                Arguments.of(grams, "Stainless steel kitchen mixing bowl", "whitespace", "stainless steel kit", 1),
                Arguments.of(grams, bowls, "default", bowls, 1),
                // The 10,000th key lies between these two.
                Arguments.of(grams, bowls, "whitespace", "stai steel kitche mixing bo set", 1),
                Arguments.of(grams, bowls, "whitespace", "stai steel kitche mixing bow", 0),
                Arguments.of(
                        parts,
                        "Wi-Fi 802.11ac USB-C to HDMI2.1 4K@60Hz 2-in-1 A2338/M1",
                        "default",
                        "wifi 802.11ac usbc",
                        1),
                Arguments.of(synonyms("synonym", 100), "TV TV", "whitespace", "television99 television99", 1));
    }

    @ParameterizedTest(name = "{3}")
    @MethodSource("titles")
    void aTitleWithManyWaysIsFoundAsInOpenSearch(String filter, String title, String typedBy, String typed, int found) {
        Shops shops = shops(
                analyzer("{'tokenizer':'whitespace','filter':['lowercase'," + filter + "]}"),
                "{'f':{'type':'completion','analyzer':'default','search_analyzer':'" + typedBy + "'}}");
        shops.rig.appendAll(List.of(upsert("1", "{'f':'" + title + "'}")));
        assertThat(shops.documents()).isOne();
        shops.rig.world.runFor(Duration.ofSeconds(3));
        String search = "{'suggest':{'s':{'prefix':'" + typed + "','completion':{'field':'f'}}}}";
        assertThat(shops.rig.search("shop", Shops.json(search)).at("/suggest/s/0/options"))
                .hasSize(found);
    }

    @Test
    void theShortenedTermOfADocumentThatEarlierRulesTookIsFound() {
        Shops shops = shops(analyzer("{'type':'keyword'}"), TEXT);
        Write old = upsert("old", "{'f':'" + "a".repeat(40_000) + "'}");
        shops.rig.log.getFirst().add(new LogRecord(0, 0, old, LogRecord.RARE_DATES_RULES));
        shops.rig.appendAll(List.of(upsert("new", "{'f':'a'}")));
        assertThat(shops.count("shop", "{'term':{'f':'" + "a".repeat(32_766 / 3) + "'}}"))
                .isOne();
    }

    static Stream<Arguments> unindexable() {
        String many = analyzer("{'tokenizer':'standard','filter':" + synonyms("synonym", 100) + "}");
        return Stream.of(
                Arguments.of(
                        analyzer("{'tokenizer':'classic'}"), TEXT, "'" + "a-".repeat(20_000) + "'", "too many steps"),
                Arguments.of(
                        analyzer("{'type':'keyword'}"),
                        TEXT,
                        "'" + "a".repeat(40_000) + "'",
                        "longer than 32766 bytes"),
                Arguments.of(
                        many, TEXT, "[" + joined(40_000, n -> "'tv'") + "]", "the terms of the document take over"),
                Arguments.of(
                        many,
                        TEXT.replace("'text'", "'completion','analyzer':'default','max_input_length':250"),
                        "'tv tv" + " a".repeat(100) + "'",
                        "ways through them"),
                Arguments.of(
                        analyzer(
                                "{'tokenizer':'whitespace','filter':[{'type':'word_delimiter_graph','preserve_original':true}]}"),
                        TEXT.replace("'text'", "'search_as_you_type'"),
                        "'" + "ab1/".repeat(60) + " oak desk'",
                        "100 words that overlap"),
                Arguments.of(
                        normalizer(LONGER),
                        KEYWORD,
                        "'" + "1".repeat(70) + "a".repeat(9000) + "'",
                        "longer than 32766 bytes"),
                Arguments.of(normalizer(LONGER + "," + LONGER.replace("'1'", "'x'")), KEYWORD, "1", "too many steps"));
    }

    @ParameterizedTest(name = "{index}: {3}")
    @MethodSource("unindexable")
    void whatCannotBeIndexedIsRejectedByNameUnlessEarlierRulesTookIt(
            String analysis, String properties, String value, String reason) {
        Shops shops = shops(analysis, properties);
        String source = "{'f':" + value + ",'price':7}";
        shops.rig.log.getFirst().add(new LogRecord(0, 0, upsert("old", source), LogRecord.RARE_DATES_RULES));
        shops.rig.appendAll(List.of(
                upsert("new", source),
                upsert("changed", "{'price':1}"),
                Write.set("shop", "changed", Shops.json(source)),
                Write.add("shop", "old", Shops.json("{'price':1}"))));

        assertThat(shops.rejections())
                .hasSize(2)
                .allSatisfy(each -> assertThat(each)
                        .containsPattern("^\\[f(\\._\\w+)?] cannot be indexed")
                        .contains(reason));
        assertThat(shops.rig.document("shop", "new")).isNull();
        assertThat(new String(shops.rig.document("shop", "changed").source(), UTF_8))
                .isEqualTo("{\"price\":1}");
        assertThat(shops.count("shop", "{'term':{'price':8}}")).isOne();
        assertThat(shops.rig.await(shops.rig.client.digest(0)).get("agree").booleanValue())
                .isTrue();
    }

    @ParameterizedTest(name = "{index}: {3}")
    @MethodSource("unindexable")
    void whatAnIndexHasHeldIsCopiedAndTakesSmallUpdates(
            String analysis, String properties, String value, String reason) {
        Shops shops = shops(analysis, properties);
        String source = "{'f':" + value + ",'price':7}";
        shops.rig.appendAll(List.of(
                Conditions.copying(upsert("restored", source), 3, true),
                Conditions.carrying(upsert("loaded", source), Conditions.Check.MERGED, 3),
                Conditions.copying(upsert("analysed anew", source), 3, false),
                Write.set("shop", "restored", Shops.json("{'price':8,'note':'on sale'}"))));

        assertThat(shops.rejections()).singleElement().asString().contains(reason);
        assertThat(shops.rig.document("shop", "analysed anew")).isNull();
        assertThat(shops.documents()).isEqualTo(2);
        assertThat(shops.count("shop", "{'term':{'price':8}}")).isOne();
    }

    @Test
    void suchADocumentsLongTextsCanBeShortenedOneByOne() {
        Shops shops = shops(analyzer("{'type':'keyword'}"), TEXT);
        String text = "'" + "a".repeat(40_000) + "'";
        shops.rig.appendAll(List.of(
                Conditions.copying(upsert("1", "{'f':" + text + ",'note':" + text + "}"), 3, true),
                Write.set("shop", "1", Shops.json("{'f':'desk'}"))));

        assertThat(shops.rejections()).isEmpty();
        assertThat(shops.count("shop", "{'term':{'f':'desk'}}")).isOne();
    }

    @Test
    void suchADocumentTakesNoNewTextThatCannotBeIndexed() {
        Shops shops = shops(analyzer("{'type':'keyword'}"), TEXT);
        String text = "'" + "a".repeat(40_000) + "'";
        shops.rig.appendAll(List.of(
                Conditions.copying(upsert("1", "{'f':" + text + "}"), 3, true),
                Write.set("shop", "1", Shops.json("{'note':" + text + "}"))));
        assertThat(shops.rejections()).hasSize(1);
        assertThat(shops.rig.document("shop", "1").version()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"match", "match_phrase", "match_phrase_prefix", "match_bool_prefix"})
    void aQueryWhoseTextCannotBeAnalysedIsRefused(String kind) {
        Shops shops = shops(analyzer("{'tokenizer':'standard','char_filter':'html_strip'}"), TEXT);
        shops.rig.appendAll(List.of(upsert("1", "{'f':'oak'}")));
        assertThatThrownBy(() -> shops.count("shop", "{'" + kind + "':{'f':'oak " + "<?".repeat(15_000) + "'}}"))
                .hasMessageContaining("too many steps");
    }
}
