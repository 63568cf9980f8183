package dev.shardlog.bench.verdict;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.ApiJson;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The judges of searches must notice each way in which an answer can be wrong. */
class RecountTest {
    private static final Question QUESTION = new Question("""
            {"size": 2, "sort": [{"price": "asc"}],
             "query": {"bool": {"filter": [{"term": {"category": "c"}}, {"range": {"price": {"gte": 5, "lt": 30}}}]}},
             "aggs": {"brands": {"terms": {"field": "brand", "size": 1}},
                      "prices": {"histogram": {"field": "price", "interval": 10}}}}""");
    private static final Map<String, String> DOCUMENTS = Map.of(
            "a", "{'price': 5, 'brand': 'x', 'category': 'c'}",
            "b", "{'price': 7, 'brand': 'y', 'category': 'c'}",
            "c", "{'price': 20, 'brand': 'x', 'category': 'c'}",
            "dear", "{'price': 30, 'brand': 'x', 'category': 'c'}",
            "other", "{'price': 6, 'brand': 'x', 'category': 'd'}");
    private static final String RIGHT = """
            {'timed_out': false, 'hits': {'total': {'value': 3}, 'hits': [
               {'_id': 'a', '_source': {'price': 5, 'brand': 'x', 'category': 'c'}},
               {'_id': 'b', '_source': {'price': 7, 'brand': 'y', 'category': 'c'}}]},
             'aggregations': {'brands': {'buckets': [{'key': 'x', 'doc_count': 2}]}, 'prices': {'buckets': [
               {'key': 0.0, 'doc_count': 2}, {'key': 10.0, 'doc_count': 0}, {'key': 20.0, 'doc_count': 1}]}}}""";

    @Test
    void aRightAnswerPasses() {
        Recount recount = recount(RIGHT, id -> true);
        assertThat(recount.flaw()).isEmpty();
        assertThat(recount.surplus(true)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            false | true | partial
            'value': 3 | 'value': 1 | 2 hits came with a total of 1
            'value': 3 | 'value': 4 | total=-1
            '_id': 'b' | '_id': 'a' | a is listed twice
            '_id': 'b' | '_id': 'gone' | gone is no match
            'price': 7 | 'price': 30 | the source of b does not match
            'price': 5 | 'price': 8 | b is out of order
            'brand': 'y' | 'brand': 'z' | the source of b differs
            'b', '_source': {'price': 7, 'brand': 'y' | 'c', '_source': {'price': 20, 'brand': 'x' | b is missing
            'x', 'doc_count': 2 | 'x', 'doc_count': 3 | brands x=-1
            'x', 'doc_count': 2 | 'y', 'doc_count': 1 | one of the top brands is missing
            'key': 20.0 | 'key': 30.0 | prices 20.0=1
            """)
    void aWrongAnswerFails(String right, String wrong, String complaint) {
        Recount recount = recount(RIGHT.replace(right, wrong), id -> true);
        assertThat(recount.flaw() + " " + recount.surplus(true)).contains(complaint);
    }

    @Test
    void facetsMustAddUpToTheTotal() {
        String whole = RIGHT.replace("'brands': {", "'brands': {'sum_other_doc_count': 1, ");
        assertThat(QUESTION.flawInFacets(ApiJson.MAPPER.readTree(json(whole)))).isEmpty();
        assertThat(QUESTION.flawInFacets(
                        ApiJson.MAPPER.readTree(json(whole.replace("'doc_count': 0", "'doc_count': 1")))))
                .contains("the prices add up to 4, with a total of 3");
    }

    @Test
    void aTotalThatWasAskedForMustBeExact() {
        Question question = new Question(json("{'size': 0, 'track_total_hits': true}"));
        String answer = json("{'hits': {'total': {'value': 9, 'relation': 'eq'}, 'hits': []}}");
        assertThat(question.flawIn(ApiJson.MAPPER.readTree(answer))).isEmpty();
        assertThat(question.flawIn(ApiJson.MAPPER.readTree(answer.replace("eq", "gte"))))
                .contains("the total is not exact");
    }

    @Test
    void theSurplusesOfPartsCancelOut() {
        Recount leader = recount(RIGHT, id -> id.equals("a"));
        Recount other = recount(RIGHT, id -> !id.equals("a"));
        assertThat(leader.flaw().or(other::flaw)).isEmpty();
        assertThat(leader.surplus(true))
                .isEqualTo(Map.of("total", -2L, "brands x", -1L, "prices 0.0", -1L, "prices 20.0", -1L));
        assertThat(other.surplus(false))
                .isEqualTo(Map.of("total", 2L, "brands x", 1L, "prices 0.0", 1L, "prices 20.0", 1L));
    }

    @Test
    void aHitNeedsOneOfTheWordsInItsTitle() {
        Question question = new Question("{\"size\": 1, \"query\": {\"match\": {\"title\": \"oak lamp\"}}}");
        String answer =
                json("{'hits': {'total': {'value': 1}, 'hits': [{'_id': 'a', '_source': {'title': 'red lamp'}}]}}");
        assertThat(question.flawIn(ApiJson.MAPPER.readTree(answer))).isEmpty();
        assertThat(question.flawIn(ApiJson.MAPPER.readTree(answer.replace("lamp", "lamps"))))
                .contains("the source of a does not match");
    }

    @ParameterizedTest
    @CsvSource({"oak red lamp, none, true", "none, lamp tall oak, true", "oak oak lamp, red tall, false"})
    void oneFieldOfAShopHitNeedsMostOfTheWords(String title, String description, boolean matches) {
        Question question = new Question(json("""
                {'size': 1, 'query': {'bool': {'must': {'multi_match': {'query': 'tall red oak lamp',
                 'fields': ['title^3', 'description'], 'minimum_should_match': '75%'}}}}}"""));
        String answer = json("{'hits': {'total': {'value': 1}, 'hits': [{'_id': 'a', '_source': {'title': '" + title
                + "', 'description': '" + description + "'}}]}}");
        assertThat(question.flawIn(ApiJson.MAPPER.readTree(answer)).isEmpty()).isEqualTo(matches);
    }

    private static Recount recount(String answer, Predicate<String> replayed) {
        Recount recount = new Recount(QUESTION, ApiJson.MAPPER.readTree(json(answer)), replayed);
        DOCUMENTS.forEach((id, source) -> {
            HashedDocument document = HashedDocument.parse(json(source).getBytes(UTF_8));
            if (replayed.test(id) && QUESTION.passesFilters(document)) {
                recount.take(id, document);
            }
        });
        return recount;
    }

    private static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }
}
