package dev.shardlog.indexer.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Rare analysers and options get OpenSearch's answer, or are refused by name. JSON is written with single quotes. */
class OddOptionsTest {
    private final Rig rig = new Rig(1, 1, 1, 1, 1).startAll();

    OddOptionsTest() {
        rig.await(rig.indexes.create("shop", """
                {'settings': {'analysis': {
                   'filter': {'parts': {'type': 'word_delimiter_graph', 'preserve_original': true}, 'long': {'type': 'length', 'min': 2}},
                   'analyzer': {'typed': {'tokenizer': 'whitespace', 'filter': ['lowercase', 'parts', 'long']}}}},
                 'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'typed'},
                                             'code': {'type': 'keyword'}, 'start': {'type': 'completion'}}}}""".replace('\'', '"').getBytes(UTF_8)));
        rig.append(Write.upsert("shop", "1", "{\"title\":\"oak desk\",\"code\":\" \"}"));
        rig.refresh("shop");
    }

    private JsonNode search(String body) {
        return rig.search("shop", body.replace('\'', '"'));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'match':{'title':{'query':'A4 paper','operator':'and'}}",
                "'match':{'title':{'query':'A4 paper','fuzziness':1}}",
                "'match':{'code':{'query':'A4 paper','analyzer':'typed'}}",
                "'match_bool_prefix':{'title':'A4 paper'}",
                "'match_phrase':{'title':'A4 paper'}",
                "'match_phrase_prefix':{'title':'A4 paper'}",
                "'multi_match':{'query':'A4 paper','type':'cross_fields','analyzer':'typed','fields':['title','code']}"
            })
    void aWordWhosePartsAreAllDroppedFailsNoSearch(String query) {
        assertThat(search("{'query':{" + query + "},'highlight':{'fields':{'title':{}}}}")
                        .at("/hits/total/value"))
                .hasToString("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"match", "match_bool_prefix", "match_phrase", "match_phrase_prefix"})
    void norDoesItKeepAnotherClausesHitFromBeingHighlighted(String kind) {
        String either = "{'bool':{'should':[{'match':{'title':'oak'}},{'" + kind + "':{'title':'A4 paper'}}]}}";

        assertThat(search("{'query':" + either + ",'explain':true,'highlight':{'fields':{'title':{}}}}")
                        .at("/hits/hits/0/highlight/title/0")
                        .asString())
                .isEqualTo("<em>oak</em> desk");
    }

    /** The manual lists these among the differences from OpenSearch. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        'query_string':{'query':'A4 paper usb*','fields':['title']} | usb stick  | 1
        'match_phrase':{'title':'x wi-fi'}                          | wi-fi      | 1
        'match_phrase':{'title':'wifi u A4'}                        | wifi A4    | 0
        'match_phrase':{'title':'wifi u A4'}                        | wifi u A4  | 1
        """)
    void aDroppedWordLeavesItsGapAndTakesNoOtherClauseWithIt(String query, String title, int hits) {
        rig.append(Write.upsert("shop", "2", "{\"title\":\"" + title + "\"}"));
        rig.refresh("shop");

        assertThat(search("{'query':{" + query + "}}").at("/hits/total/value").intValue())
                .isEqualTo(hits);
    }

    @Test
    void aPhrasesSeparatorIsThatOfItsShinglesAndNotOfTheAnswer() {
        assertThat(search(
                                "{'suggest':{'s':{'text':'oak desc','phrase':{'field':'title','separator':'_','confidence':0}}}}")
                        .at("/suggest/s/0/options/0/text")
                        .asString())
                .isEqualTo("oak desk");
    }

    @Test
    void aBlankValueHasNoOpeningToShow() {
        assertThat(search("{'highlight':{'fields':{'code':{'no_match_size':5}}}}")
                        .at("/hits/hits/0")
                        .propertyNames())
                .contains("_source")
                .doesNotContain("highlight");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        [slice]          | {'slice':{'id':0,'max':2}}
        [wraps.]         | {'wraps.':true}
        [indices_boost.] | {'indices_boost.':{'shop':2}}
        [shard_size]     | {'suggest':{'s':{'text':'oak','phrase':{'field':'title','size':3,'shard_size':2}}}}
        [shard_size]     | {'suggest':{'s':{'prefix':'o','completion':{'field':'start','shard_size':2}}}}
        """)
    void anOptionThatWouldChangeTheAnswerUnlikeOpenSearchIsRefused(String name, String body) {
        assertThatThrownBy(() -> search(body)).hasMessageContaining(name);
    }

    @Test
    void aCountTakesOneQuery() {
        assertThat(countWithQ("{}").get("count")).hasToString("1");
        assertThatThrownBy(() -> countWithQ("{\"query\":{\"match_none\":{}}}")).hasMessageContaining("[q]");
    }

    private JsonNode countWithQ(String body) {
        return rig.await(rig.client
                .searching()
                .count("shop", new SearchParameters(Map.of("q", "title:oak")), body.getBytes(UTF_8)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        slop         | {'query':{'multi_match':{'query':'oak d','type':'bool_prefix','slop':1}}}
        unheard      | {'suggest':{'s':{'prefix':'o','completion':{'field':'start','analyzer':'unheard'}}}}
        whole_source | {'aggs':{'a':{'top_hits':{'whole_source':true}}}}
        """)
    void anOptionThatWouldDoNothingIsRefused(String name, String body) {
        assertThatThrownBy(() -> search(body)).hasMessageContaining(name);
    }
}
