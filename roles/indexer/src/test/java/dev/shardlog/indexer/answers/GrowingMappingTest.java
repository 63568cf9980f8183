package dev.shardlog.indexer.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The mapping grows between the planning of a search and its running. */
class GrowingMappingTest {
    private static final int PRODUCTS = 20;

    private final Rig rig = new Rig(1, 4, 2, 1, 2).startAll();
    private int fields;

    @BeforeEach
    void load() {
        IntStream.range(0, PRODUCTS)
                .forEach(n -> rig.append(Write.upsert("shop", "p" + n, "{\"title\":\"oak desk\",\"price\":10}")));
        rig.refresh("shop");
    }

    /** Changes every product while the search is on its way to the indexers. */
    private JsonNode overtaken(String search, String change) {
        Wires.Rule held = rig.world.wires().hold(message -> message.from().equals("gateway"));
        CompletableFuture<JsonReply> reply =
                rig.client.searching().search("shop", SearchParameters.NONE, search.getBytes(UTF_8));
        rig.world.runFor(Duration.ofMillis(20));
        IntStream.range(0, PRODUCTS).forEach(n -> rig.append(Write.set("shop", "p" + n, change)));
        rig.world.runFor(Duration.ofSeconds(2));
        assertThat(reply).isNotDone();
        held.lift();
        return rig.await(reply);
    }

    private static int total(JsonNode reply) {
        return reply.at("/hits/total/value").intValue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"query", "post_filter"})
    void aFilterFindsPricesThatGetTheirFirstCents(String place) {
        assertThat(total(overtaken("{\"" + place + "\":{\"range\":{\"price\":{\"gte\":5}}}}", "{\"price\":9.99}")))
                .isEqualTo(PRODUCTS);
    }

    @Test
    void aggregationsSeePricesThatGetTheirFirstCents() {
        JsonNode reply = overtaken("""
                {"aggs": {"prices": {"stats": {"field": "price"}},
                          "dear": {"filter": {"range": {"price": {"gte": 5}}}}}}""", "{\"price\":9.5}");
        assertThat(reply.at("/aggregations/prices/sum").doubleValue()).isEqualTo(9.5 * PRODUCTS);
        assertThat(reply.at("/aggregations/dear/doc_count").intValue()).isEqualTo(PRODUCTS);
    }

    @Test
    void aSortSeesPricesThatGetTheirFirstCents() {
        assertThat(overtaken("{\"sort\":[\"price\"]}", "{\"price\":9.5}")
                        .at("/hits/hits/0/sort/0")
                        .doubleValue())
                .isEqualTo(9.5);
    }

    @Test
    void aFacetCountsANewMultiField() {
        JsonNode reply =
                overtaken("{\"aggs\":{\"b\":{\"terms\":{\"field\":\"brand.keyword\"}}}}", "{\"brand\":\"Acme\"}");
        assertThat(reply.at("/aggregations/b/buckets/0/doc_count").intValue()).isEqualTo(PRODUCTS);
    }

    @Test
    void anExclusionHeedsANewField() {
        assertThat(total(overtaken(
                        "{\"query\":{\"bool\":{\"must_not\":{\"term\":{\"recalled\":true}}}}}", "{\"recalled\":true}")))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"\\ud800\"", "1e999999999", "1.50"})
    void oddValuesAreParsedAgainAsTheyWere(String value) {
        String search = "{\"query\":{\"bool\":{\"must_not\":{\"term\":{\"code.keyword\":" + value + "}}}}}";
        assertThat(total(overtaken(search, "{\"code\":\"1.50\"}"))).isEqualTo(total(rig.search("shop", search)));
    }

    @Test
    void aSearchOfAllFieldsEndsThoughEachRoundMeetsNewOnes() {
        addFields();
        String search =
                "{\"query\":{\"multi_match\":{\"query\":\"oka\",\"fuzziness\":1}},\"sort\":[\"_score\",\"price\"]}";
        CompletableFuture<JsonReply> reply =
                rig.client.searching().search("shop", SearchParameters.NONE, search.getBytes(UTF_8));
        for (int round = 0; round < 4 && !reply.isDone(); round++) {
            Wires.Rule held = rig.world.wires().hold(message -> message.from().equals("gateway"));
            rig.world.runFor(Duration.ofMillis(700));
            held.lift();
            rig.world.runFor(Duration.ofNanos(1));
        }
        assertThat(reply).isDone();
        assertThat(total(rig.await(reply))).isEqualTo(PRODUCTS);
    }

    /** Changes every product between the survey and the search. */
    private JsonNode overtakenAfterSurvey(String search, String change) {
        return overtakenAfterSurvey(search, change, PRODUCTS);
    }

    private JsonNode overtakenAfterSurvey(String search, String change, int products) {
        Wires.Rule held = rig.world
                .wires()
                .hold(message -> !message.answer() && message.request() instanceof IndexerMessages.SearchPartitions);
        CompletableFuture<JsonReply> reply = rig.client
                .searching()
                .search("shop", SearchParameters.NONE, search.replace('\'', '"').getBytes(UTF_8));
        rig.world.runUntil(Duration.ofSeconds(1), "the survey to end", () -> held.hits() > 0);
        IntStream.range(0, products).forEach(n -> rig.append(Write.set("shop", "p" + n, change.replace('\'', '"'))));
        rig.world.runFor(Duration.ofSeconds(2));
        held.lift();
        return rig.await(reply);
    }

    @Test
    void aFuzzyWordFindsASpellingThatCameAfterTheSurvey() {
        assertThat(total(overtakenAfterSurvey("{'query':{'fuzzy':{'title':'disk'}}}", "{'title':'dusk'}")))
                .isEqualTo(PRODUCTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"title", "note"})
    void aNegatedFuzzyWordExcludesASpellingThatCameAfterTheSurvey(String field) {
        String search = "{'query':{'bool':{'must':{'match':{'title':'oak'}},'must_not':{'fuzzy':{'%s':'recalled'}}}}}"
                .formatted(field);
        assertThat(total(overtakenAfterSurvey(search, "{'title':'oak recalled','note':'recalled'}")))
                .isZero();
    }

    static Stream<String> searchesWithOnePlace() {
        return Stream.of(
                "{'query':{'fuzzy':{'title':{'value':'disk','max_expansions':1}}}}",
                "{'query':{'match_phrase_prefix':{'title':{'query':'oak d','max_expansions':1}}}}");
    }

    @ParameterizedTest
    @MethodSource("searchesWithOnePlace")
    void aSpellingThatWentAfterTheSurveyGivesUpItsPlaceOnEveryIndexer(String search) {
        rig.append(Write.set("shop", "p0", "{\"title\":\"oak dask\"}"));
        rig.refresh("shop");

        assertThat(total(overtakenAfterSurvey(search, "{'title':'oak lamp'}", 1)))
                .isEqualTo(PRODUCTS - 1);
    }

    @ParameterizedTest
    @MethodSource("searchesWithOnePlace")
    void aSpellingThatCameAfterTheSurveyTakesItsPlaceOnEveryIndexer(String search) {
        assertThat(total(overtakenAfterSurvey(search, "{'title':'oak dask'}", 1)))
                .isOne();
    }

    @Test
    void aTypeAheadIsAnsweredThoughItsTermsNeverSettle() {
        rig.world
                .wires()
                .setExtraDelay(message ->
                        Duration.ofMillis(message.request() instanceof IndexerMessages.SearchPartitions ? 400 : 0));
        String search = """
                {"query":{"match_phrase_prefix":{"title":{"query":"oak d","max_expansions":3}}}}""";
        CompletableFuture<JsonReply> reply =
                rig.client.searching().search("shop", SearchParameters.NONE, search.getBytes(UTF_8));
        for (int n = 9999; !reply.isDone(); n--) {
            rig.append(Write.upsert("shop", "new-" + n, "{\"title\":\"oak d" + n + "\"}"));
            if (n % 10 == 0) {
                rig.refresh("shop");
            }
        }

        assertThat(total(rig.await(reply)))
                .as("at least three, and at most three of each partition")
                .isBetween(3, 6);
    }

    private void addFields() {
        rig.append(Write.set("shop", "p0", "{\"title\":\"desk\",\"f" + fields++ + "\":\"oak\"}"));
        rig.world.after(Duration.ofMillis(50), this::addFields);
    }
}
