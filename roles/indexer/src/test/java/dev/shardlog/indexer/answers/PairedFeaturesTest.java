package dev.shardlog.indexer.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Features that are right alone and were wrong together, on two partitions. The answers are OpenSearch 3.5's, unless a test says otherwise. */
class PairedFeaturesTest {
    private static final String ANALYSIS = """
            {'filter':{'same':{'type':'synonym_graph','synonyms':['sofa, couch','desk, table of oak']}},
             'analyzer':{'typed':{'tokenizer':'standard','filter':['lowercase','same','stop']}}}""";
    private static final String WITH_SYNONYMS = "{'title':{'type':'text','analyzer':'stop','search_analyzer':'typed'}}";
    private static final String TWO_TEXTS = "{'title':{'type':'text'},'brand':{'type':'text'}}";
    private static final String VARIANTS =
            "{'kind':{'type':'keyword'},'v':{'type':'nested','properties':{'n':{'type':'long'}}}}";

    private final Rig rig = new Rig(1, 4, 2, 1, 2).startAll();

    private static String json(String text) {
        return text.replace('\'', '"');
    }

    private void shop(String properties, String... documents) {
        String index = "{'settings':{'analysis':" + ANALYSIS + "},'mappings':{'properties':" + properties + "}}";
        rig.await(rig.indexes.create("shop", json(index).getBytes(UTF_8)));
        rig.appendAll(IntStream.range(0, documents.length)
                .mapToObj(id -> Write.upsert("shop", "" + id, json(documents[id])))
                .toList());
        rig.refresh("shop");
    }

    private JsonNode search(String request) {
        return rig.search("shop", json(request));
    }

    private static List<String> ids(JsonNode hits) {
        return hits.valueStream().map(hit -> hit.get("_id").asString()).toList();
    }

    private List<String> found(String query) {
        return ids(search("{'query':" + query + "}").at("/hits/hits"));
    }

    @Test
    void aTermFindsAHalfFloatsOwnValue() {
        shop("{'rating':{'type':'half_float'}}", "{'rating':4.3}", "{'rating':4.5}");

        assertThat(found("{'term':{'rating':4.3}}")).containsExactly("0");
        assertThat(found("{'match':{'rating':4.3}}")).containsExactly("0");
    }

    @Test
    void theEndsOfADateRangeAndAQueryStringAreInTheFieldsFormatAndTheZone() {
        shop("{'at':{'type':'date','format':'epoch_second'}}", "{'at':1772704800}", "{'at':1772712000}");

        assertThat(search("{'aggs':{'a':{'date_range':{'field':'at','ranges':[{'from':1772704801}]}}}}")
                        .at("/aggregations/a/buckets/0/doc_count")
                        .intValue())
                .isEqualTo(1);
        assertThat(found("{'query_string':{'query':'at:1772712000','time_zone':'+02:00'}}"))
                .containsExactly("0");
    }

    @Test
    void eachWordCountsTowardAMinimumBesideASynonym() {
        shop(
                WITH_SYNONYMS,
                "{'title':'green velvet couch'}",
                "{'title':'green leather sofa'}",
                "{'title':'green cup'}");
        String query = "{'query_string':{'query':'%s','fields':['%s'],'minimum_should_match':2}}";

        assertThat(found(query.formatted("green sofa -leather", "title"))).containsExactly("0");
        assertThat(found(query.formatted("green sofa", "title^2"))).containsExactlyInAnyOrder("0", "1");
        assertThat(found(query.formatted("-leather", "title"))).isEmpty();
    }

    @Test
    void eachWordCountsTowardAMinimumAcrossFields() {
        shop(TWO_TEXTS, "{'title':'green velvet','brand':'sofa'}", "{'title':'green cup'}");

        assertThat(found("{'query_string':{'query':'green sofa -leather','fields':['title','brand'],"
                        + "'type':'cross_fields','minimum_should_match':2}}"))
                .containsExactly("0");
    }

    @Test
    void aQuotedPhraseAddsUpMostFields() {
        shop(
                TWO_TEXTS,
                "{'title':'oak desk with lamp','brand':'solid oak desk for home'}",
                "{'title':'oak desk','brand':'plain'}",
                "{'title':'black chair','brand':'seat'}",
                "{'title':'pine shelf','brand':'wood'}");

        assertThat(found("{'query_string':{'query':'\\'oak desk\\'','fields':['title','brand'],'type':'most_fields'}}"))
                .containsExactly("0", "1");
    }

    /** OpenSearch puts the gap one word too early, and so misses the very text that is sought. */
    @Test
    void aStopWordLeavesAGapInAPhraseWithSynonyms() {
        shop(
                WITH_SYNONYMS,
                "{'title':'big desk'}",
                "{'title':'big table of oak'}",
                "{'title':'big table oak'}",
                "{'title':'big red desk'}");

        assertThat(found("{'match_phrase':{'title':'big desk'}}")).containsExactlyInAnyOrder("0", "1");
        assertThat(found("{'match_phrase':{'title':'big the desk'}}")).containsExactly("3");
    }

    @Test
    void crossFieldsKeepsAnalysersOfDifferentNamesApart() {
        shop(
                "{'title':{'type':'text','analyzer':'standard'},'brand':{'type':'text'}}",
                "{'title':'steel kettle','brand':'acme'}",
                "{'title':'acme kettle','brand':'other'}");

        assertThat(
                        found(
                                "{'multi_match':{'query':'acme kettle','fields':['title','brand'],'type':'cross_fields','operator':'and'}}"))
                .containsExactly("1");
    }

    @Test
    void aBoostCountsTowardAMinScoreOnlyWhereItGivesScores() {
        shop("{'sold':{'type':'long'}}", "{'sold':1}", "{'sold':4}", "{'sold':9}");
        String query = "{'function_score':{'field_value_factor':{'field':'sold'},'min_score':3,'boost':0.5}}";

        assertThat(found(query)).containsExactly("2");
        assertThat(found("{'bool':{'filter':" + query + "}}")).containsExactlyInAnyOrder("1", "2");
        assertThat(ids(search("{'sort':['sold'],'query':" + query + "}").at("/hits/hits")))
                .containsExactly("1", "2");
    }

    @Test
    void aBoostCountsTowardAMinScoreWhereLuceneDoesNotDropIt() {
        shop("{'sold':{'type':'long'}}", "{'sold':1}", "{'sold':4}", "{'sold':9}");
        String query = "{'function_score':{'field_value_factor':{'field':'sold'},'min_score':3,'boost':0.5}}";
        String none = "{'term':{'sold':99}}";
        String demoting = "{'boosting':{'positive':$Q,'negative':" + none + ",'negative_boost':0.5}}";

        assertThat(List.of(
                        "{'post_filter':$Q}",
                        "{'sort':'sold','query':" + demoting + "}",
                        "{'sort':'sold','query':{'dis_max':{'queries':[$Q," + none + "]}}}",
                        "{'sort':'sold','query':{'function_score':{'query':$Q,'weight':2}}}",
                        "{'query':{'function_score':{'functions':[{'filter':$Q,'weight':9}],'min_score':9,'boost':2}}}",
                        "{'sort':'sold','query':{'bool':{'must_not':" + demoting + "}}}",
                        "{'sort':'sold','query':{'dis_max':{'queries':[$Q]}}}",
                        "{'query':{'bool':{'filter':$Q,'boost':9}}}",
                        "{'query':{'constant_score':{'filter':$Q,'boost':9}}}"))
                .map(request -> search(request.replace("$Q", query))
                        .at("/hits/total/value")
                        .intValue())
                .containsExactly(1, 1, 1, 1, 1, 2, 2, 2, 2);
        assertThat(search("{'aggs':{'a':{'filter':" + query + "}}}")
                        .at("/aggregations/a/doc_count")
                        .intValue())
                .isOne();
    }

    @Test
    void aBoostOfZeroDoesNotCountTowardAMinScore() {
        shop("{'sold':{'type':'long'}}", "{'sold':1}", "{'sold':4}", "{'sold':9}");
        String query = "{'function_score':{'field_value_factor':{'field':'sold'},'min_score':3,'boost':%s}}";

        for (String zero : List.of(query.formatted(0), "{'bool':{'boost':0,'must':" + query.formatted(0.5) + "}}")) {
            JsonNode hits = search("{'explain':true,'query':" + zero + "}").at("/hits/hits");

            assertThat(ids(hits)).containsExactlyInAnyOrder("1", "2");
            assertThat(hits).allMatch(hit -> hit.get("_score").doubleValue() == 0);
        }
    }

    @Test
    void theStartsOfShinglesTakeOnlyAPhraseOfOneWord() {
        shop("{'s':{'type':'search_as_you_type'}}", "{'s':'red oak door'}", "{'s':'elm'}");

        assertThat(found("{'match_phrase':{'s._index_prefix':'Oa'}}")).containsExactly("0");
        assertThat(found("{'multi_match':{'query':'red oa','type':'phrase','fields':'s.*','lenient':true}}"))
                .isEmpty();
        for (String text : List.of("red oak", "red oak door")) {
            assertThatThrownBy(() -> found("{'match_phrase':{'s._index_prefix':'" + text + "'}}"))
                    .hasMessageContaining("[s._index_prefix]");
        }
        for (String text : List.of("oa", "table", "red oak", "red oak door")) {
            assertThatThrownBy(() -> found("{'match_phrase_prefix':{'s._index_prefix':'" + text + "'}}"))
                    .hasMessageContaining("[s._index_prefix]");
        }
    }

    @Test
    void crossFieldsBlendsAllPartsOfASearchAsYouType() {
        shop("{'s':{'type':'search_as_you_type'},'x':{'type':'text'}}", "{'s':'desktop'}", "{'x':'oak'}");
        String query = "{'multi_match':{'query':'oak desk','type':'cross_fields','fields':[%s]}}";

        assertThat(found(query.formatted("'*'"))).containsExactlyInAnyOrder("0", "1");
        // With these names, OpenSearch seeks only shingles, and finds nothing.
        assertThat(found(query.formatted("'s._2gram','x'"))).containsExactly("1");
    }

    @Test
    void aSearchAsYouTypeIsHighlightedOnlyByName() {
        shop("{'s':{'type':'search_as_you_type'},'x':{'type':'text'}}", "{'s':'red oak door','x':'oak'}");
        String request = "{'query':{'multi_match':{'query':'red oak door'}},'highlight':{'fields':{'%s':{}}}}";
        String marked = "/hits/hits/0/highlight";

        assertThat(search(request.formatted("*")).at(marked).propertyNames()).containsExactly("x");
        assertThat(search(request.formatted("s")).at(marked).propertyNames()).containsExactly("s");
    }

    @Test
    void anAnalysedPrefixFindsNothingInABoolean() {
        shop("{'b':{'type':'boolean'},'k':{'type':'keyword','index':false}}", "{'b':true}", "{'k':'tray'}");
        String query = "{'simple_query_string':{'query':'tr*','analyze_wildcard':true,'fields':[%s]}}";

        assertThat(found(query.formatted("'b'"))).isEmpty();
        // OpenSearch misses a keyword that is not indexed.
        assertThat(found(query.formatted("'b','k'"))).containsExactly("1");
    }

    @Test
    void explainChangesNoHits() {
        shop("{'sold':{'type':'long'}}", "{'sold':1}", "{'sold':4}", "{'sold':9}");

        for (String boost : List.of("0.5", "4")) {
            assertThat(ids(search("{'sort':'sold','explain':true,'query':{'function_score':"
                                    + "{'field_value_factor':{'field':'sold'},'min_score':3,'boost':" + boost + "}}}")
                            .at("/hits/hits")))
                    .containsExactly("1", "2");
        }
    }

    @Test
    void aDefaultFieldIsReadAsIfItWereNamed() {
        shop("{'at':{'type':'date'},'n':{'type':'long'}}", "{'at':'2026-03-05T23:30:00Z','n':1}", "{'n':7}");

        assertThat(found("{'query_string':{'query':'2026-03-06','default_field':'at','time_zone':'+02:00'}}"))
                .containsExactly("0");
        assertThat(found("{'query_string':{'query':'>5','default_field':'n'}}")).containsExactly("1");
        assertThat(found("{'query_string':{'query':'<5'}}")).containsExactly("0");
    }

    @Test
    void anUpperEndMayFitOnlyTheSecondChoiceOfAFormat() {
        shop("{'at':{'type':'date'}}", "{'at':'2026-03-25T12:00:00Z'}", "{'at':'2026-03-26'}");
        String range = "{'range':{'at':{'%s':'03/25/2026','format':'dd/MM/yyyy||MM/dd/yyyy'}}}";

        assertThat(found(range.formatted("lte"))).containsExactly("0");
        assertThat(found(range.formatted("gt"))).containsExactly("1");
    }

    @Test
    void aQueryCanNameADateOfNineteenDigits() {
        shop("{'at':{'type':'date','format':'epoch_millis'}}", "{'at':1772704800000}", "{'at':9223372036854775807}");

        assertThat(found("{'term':{'at':9223372036854775807}}")).containsExactly("1");
        assertThat(found("{'range':{'at':{'lte':9223372036854775807}}}")).containsExactlyInAnyOrder("0", "1");
        assertThat(found("{'range':{'at':{'gt':9223372036854775807}}}")).isEmpty();
    }

    /** See wrong-2549. */
    @Test
    void aLenientTextWithoutWordsFindsAllAlsoInATextThatIsNotIndexed() {
        shop("{'t':{'type':'text','index':false}}", "{'t':'oak'}", "{'t':'elm'}");
        String options = "'query':'%s','lenient':true,'zero_terms_query':'all'";

        for (String query :
                List.of("{'match':{'t':{" + options + "}}}", "{'multi_match':{'fields':'t'," + options + "}}")) {
            assertThat(found(query.formatted("!"))).containsExactlyInAnyOrder("0", "1");
            assertThat(found(query.formatted("oak"))).isEmpty();
        }
    }

    @Test
    void skippingDuplicatesGivesEachDocumentAndEachTextOnce() {
        record Input(String id, String text, int weight) {}
        Random random = new Random(1);
        List<Input> inputs = new ArrayList<>();
        String[] documents = new String[60];
        for (int id = 0; id < documents.length; id++) {
            List<String> own = new ArrayList<>();
            for (int n = random.nextInt(4); n >= 0; n--) {
                Input input = new Input(
                        "" + id, "la" + "m".repeat(random.nextInt(20)), 1000 * random.nextInt(100) + inputs.size());
                inputs.add(input);
                own.add("{'input':'" + input.text() + "','weight':" + input.weight() + "}");
            }
            documents[id] = "{'typed':" + own + "}";
        }
        shop("{'typed':{'type':'completion'}}", documents);
        Set<String> texts = new HashSet<>();
        List<String> expected = new ArrayList<>();
        inputs.sort(Comparator.comparingInt(Input::weight).reversed());
        for (Input input : inputs) {
            if (!expected.contains(input.id()) && texts.add(input.text())) {
                expected.add(input.id());
            }
        }

        for (int size = 1; size <= 21; size++) {
            String asked = "{'field':'typed','skip_duplicates':true,'size':" + size + "}";
            assertThat(ids(search("{'suggest':{'s':{'prefix':'la','completion':" + asked + "}}}")
                            .at("/suggest/s/0/options")))
                    .isEqualTo(expected.subList(0, Math.min(size, expected.size())));
        }
    }

    @Test
    void everyListOfHitsGivesItsTotalAsANumberIfAsked() {
        shop(VARIANTS, "{'kind':'pan','v':[{'n':1},{'n':2}]}");
        String request = """
                {'query':{'nested':{'path':'v','query':{'match_all':{}},'inner_hits':{}}},'aggs':{'best':{'top_hits':{}}},
                 'collapse':{'field':'kind','inner_hits':[{'name':'some'},{'name':'none','size':0}]}}""";
        SearchParameters asNumbers =
                new SearchParameters(Map.of("rest_total_hits_as_int", "true"), SearchParameters.NONE.token());

        JsonNode reply = rig.await(
                rig.client.searching().search("shop", asNumbers, json(request).getBytes(UTF_8)));

        assertThat(List.of(
                        "",
                        "/aggregations/best",
                        "/hits/hits/0/inner_hits/v",
                        "/hits/hits/0/inner_hits/some",
                        "/hits/hits/0/inner_hits/none"))
                .map(list -> reply.at(list + "/hits/total").toString())
                .containsExactly("1", "1", "2", "1", "1");
    }

    @Test
    void aCompletionsOptionsHaveWhatIsAskedOfHits() {
        shop(
                "{'typed':{'type':'completion'},'v':{'type':'nested'}}",
                "{'typed':'lamp','title':'red lamp','v':[{'n':1},{'n':2}]}",
                "{'typed':'lace','title':'lace'}");

        JsonNode options = search("""
                {'suggest':{'s':{'prefix':'la','completion':{'field':'typed'}}},'size':0,
                 'query':{'bool':{'must':[{'match':{'title':'red'}},{'nested':{'path':'v','query':{'match_all':{}},'inner_hits':{}}}]}},
                 'highlight':{'fields':{'title':{}}},'fields':['title'],'version':true}""").at("/suggest/s/0/options");

        assertThat(List.of(
                        "/0/fields/title/0",
                        "/0/_version",
                        "/0/inner_hits/v/hits/total/value",
                        "/1/highlight/title/0",
                        "/1/inner_hits/v/hits/total/value"))
                .map(path -> options.at(path).asString(""))
                .containsExactly("lace", "1", "0", "<em>red</em> lamp", "2");
    }

    @Test
    void aCompletionOverManyIndexesHasItsDetails() {
        shop(
                "{'typed':{'type':'completion'}}",
                IntStream.range(0, 1000)
                        .mapToObj(n -> "{'typed':'oak " + n + "'}")
                        .toArray(String[]::new));
        for (int n = 0; n < 10; n++) {
            rig.await(rig.indexes.create(
                    "shop" + n,
                    json("{'mappings':{'properties':{'typed':{'type':'completion'}}}}")
                            .getBytes(UTF_8)));
        }

        assertThat(rig.search(
                                "shop*",
                                json(
                                        "{'version':true,'suggest':{'s':{'prefix':'oa','completion':{'field':'typed','size':1000}}}}"))
                        .at("/suggest/s/0/options")
                        .values())
                .hasSize(1000)
                .allMatch(option -> option.has("_version"));
    }

    @Test
    void aCompletionHasItsDetailsBesideTheLargestQuery() {
        shop("{'typed':{'type':'completion'}}", "{'typed':'oak','n':1}");
        String query = "{'bool':{'should':" + Collections.nCopies(1023, "{'term':{'n':1}}") + "}}";

        assertThat(search("{'version':true,'query':" + query
                                + ",'suggest':{'s':{'prefix':'oa','completion':{'field':'typed'}}}}")
                        .at("/suggest/s/0/options/0/_version")
                        .intValue())
                .isOne();
    }

    @Test
    void secondSearchesTakeTheLargestAndTheDeepestQuery() {
        shop("{'typed':{'type':'completion'}}", "{'typed':'oak','n':1}");
        // Indexers parse a search again if it has a query string.
        String leaf = "{'query_string':{'query':'n:1'}}";

        for (String query : List.of(
                "{'bool':{'should':" + Collections.nCopies(1023, "{'term':{'n':1}}") + "}}",
                "{'bool':{'must':".repeat(18) + "[" + leaf + ",{'bool':{'must':{'match_all':{}}}}]"
                        + "}}".repeat(18))) {
            JsonNode reply = search("{'version':true,'collapse':{'field':'n','inner_hits':{'name':'all'}},'query':"
                    + query + ",'suggest':{'s':{'prefix':'oa','completion':{'field':'typed'}}}}");

            assertThat(ids(reply.at("/hits/hits/0/inner_hits/all/hits/hits"))).containsExactly("0");
            assertThat(reply.at("/suggest/s/0/options/0/_version").intValue()).isOne();
        }
    }

    @Test
    void aCopiedNullGetsItsTargetsNullValue() {
        shop("{'k':{'type':'keyword','copy_to':'n'},'n':{'type':'long','null_value':7}}", "{'k':null}");

        assertThat(found("{'term':{'n':7}}")).containsExactly("0");
    }

    @Test
    void aBoostAroundABoostingDoesNotCountTowardAMinScore() {
        shop("{'sold':{'type':'long'}}", "{'sold':1}", "{'sold':4}");

        assertThat(found("{'boosting':{'boost':4,'negative':{'term':{'sold':99}},'negative_boost':0.5,"
                        + "'positive':{'function_score':{'field_value_factor':{'field':'sold'},'min_score':3}}}}"))
                .containsExactly("1");
    }

    @Test
    void aFilterOnABooleanMarksNoWord() {
        shop("{}", "{'title':'true wireless','stocked':true}");

        assertThat(search("""
                {'query':{'bool':{'must':{'match':{'title':'wireless'}},'filter':{'term':{'stocked':true}}}},
                 'highlight':{'require_field_match':false,'fields':{'title':{}}}}""").at("/hits/hits/0/highlight/title/0").asString()).isEqualTo("true <em>wireless</em>");
    }

    @Test
    void fieldsReplaceTheDocValuesOfTheSameField() {
        shop("{'at':{'type':'date'}}", "{'at':'2026-03-05'}");

        assertThat(search("{'fields':[{'field':'at','format':'yyyy'}],'docvalue_fields':['at']}")
                        .at("/hits/hits/0/fields/at"))
                .hasToString(json("['2026']"));
    }

    @Test
    void theMissingValueOfADateRangeIsInItsZone() {
        shop("{'at':{'type':'date'}}", "{}");

        assertThat(search("""
                {'aggs':{'a':{'date_range':{'field':'at','time_zone':'-05:00','missing':'2026-03-05','ranges':[{'from':'2026-03-05'}]}}}}""").at("/aggregations/a/buckets/0/doc_count").intValue())
                .isOne();
    }

    /** OpenSearch has no such field. */
    @Test
    void theGroupsOfACollapseHoldTheLargestExactNumbersBesideFractions() {
        shop(
                "{}",
                "{'code':-9007199254740992}",
                "{'code':0.5}",
                "{'code':93e17}",
                "{'code':93e17}",
                "{'code':9007199254740992}");

        assertThat(search("{'sort':'code','collapse':{'field':'code','inner_hits':{'name':'all'}}}")
                        .at("/hits/hits")
                        .values())
                .map(hit -> hit.at("/inner_hits/all/hits/total/value").intValue())
                .containsExactly(1, 1, 1, 2);
    }

    /** Clients could not parse the answer. */
    @Test
    void halfOfASurrogatePairNamesNoOtherBucket() {
        shop("{}", "{}");

        assertThatThrownBy(() -> search(
                        "{'aggs':{'a':{'filters':{'filters':{'all':{'match_all':{}}},'other_bucket_key':'\\ud83d'}}}}"))
                .hasMessageContaining("[other_bucket_key] has half");
    }

    /** OpenSearch takes some of the objects for the parents of others. */
    @Test
    void aNestedFilterWithinAnAggregationOfItsOwnPathIsRefused() {
        shop(VARIANTS, "{'v':[{'n':1},{'n':2}]}");

        assertThatThrownBy(() -> search("{'aggs':{'a':{'nested':{'path':'v'},"
                        + "'aggs':{'f':{'filter':{'nested':{'path':'v','query':{'match_all':{}}}}}}}}}"))
                .hasMessageContaining("cannot be within");
    }
}
