package dev.shardlog.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.model.SourceFiltering;
import dev.shardlog.query.queries.MinimumMatch;
import dev.shardlog.query.queries.NumberRange;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.QueryParser;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class RequestsTest {
    private static final Mapping MAPPING = new Mapping("shop", 1, MappingJson.parse(json("""
            {"mappings": {"properties": {"n": {"type": "long"}, "d": {"type": "date"}, "t": {"type": "text"},
              "k": {"type": "keyword"}, "filler": {"type": "text", "index": false}}}}""")));

    private static JsonNode json(String text) {
        return Json.read(text.getBytes(UTF_8));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"knn": {}, "query": {"has_child": {}}, "sort": {"n": {"x": 1}}} | [knn] is not supported in [search]; [x] is not supported in [sort]; query [has_child]
            {"query": {"script": {"script": "a"}}}                      | query [script] is not supported
            {"query": {"match": {"t": {"query": "a", "x": 1, "y": 2}}}} | [x] is not supported in [match]; [y] is not supported in [match]
            {"query": {"match": {"t": "a", "n": 1}}}                    | exactly one member
            {"query": {"match": {"t": null}}}                           | [query] must be a string
            {"query": {"term": {"filler": "a"}}}                        | [filler] since it is not indexed
            {"query": {"term": {"n": "many"}}}                          | [n] needs a number
            {"query": {"term": {"n": 1e999999999}}}                     | at most 1000 digits
            {"query": {"range": {"d": {"gt": "now-1x"}}}}               | needs date math
            {"query": {"range": {"n": {"gt": 1, "gte": 1}}}}            | not both
            {"query": {"range": {"n": {"gt": 1, "gte": null}}}}         | then a null [gte]
            {"query": {"match_all": {"boost": -1}}}                     | [boost]
            {"query": {"prefix": {"n": "1"}}}                           | [n] is a long
            {"query": {"match": {"t": {"query": "a", "fuzziness": 3}}}} | [fuzziness] must be
            {"query": {"bool": {"minimum_should_match": "most"}}}       | [minimum_should_match] must be
            {"query": {"multi_match": {"query": "a", "type": "any"}}}   | [any] is not supported
            {"query": {"terms": {"t": {"index": "other"}}}}             | [id] and [path]
            {"sort": "t"}                                               | [t], which is text
            {"sort": "_script"}                                         | [_script] is not supported
            {"search_after": [1]}                                       | needs a [sort]
            {"aggs": {"a": {"percentiles": {"field": "n"}}}}            | [percentiles] is not supported
            {"aggs": {"a": {"terms": {"field": "n", "include": "x"}}}}  | only for a keyword
            {"aggs": {"a": {"terms": {"field": "n", "order": {"b": "asc"}}}}} | [order] by [b]
            {"aggs": {"a": {"histogram": {"field": "d", "interval": 1}}}} | which is a date
            {"from": 9999, "size": 2}                                   | the limit is 10000
            {"size": -1}                                                | [size] must be a whole number
            {"size": 1, "size": 2}                                      | malformed JSON
            {"size": 1} x                                               | malformed JSON
            []                                                          | must be an object
            """)
    void aBadSearchIsRefusedByName(String request, String cause) {
        assertThatThrownBy(() ->
                        SearchRequest.parse(List.of(MAPPING), json(request), 0, new SearchMemory(1 << 30).reserve()))
                .isInstanceOf(Failure.class)
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"settings": {"sort.field": "a", "blocks.write": true}}                 | value; the setting [blocks.write]
            {"settings": {"knn": true}, "mappings": {"properties": {"a": {"type": "ip"}}}} | ; type [ip]
            {"aliases": {}, "settings": {"knn": true}}                              | [create index]; the setting [knn]
            {"mappings": {"dynamic": "always"}}                                     | [dynamic]
            {"mappings": {"properties": {"a": {"type": "geo_shape"}}}}              | [geo_shape]
            {"mappings": {"properties": {"a": {"type": "text", "fielddata": true}}}} | [fielddata]
            {"mappings": {"properties": {"a": {"type": "long"}, "a.b": {}}}}        | [a] is defined in two ways
            {"mappings": {"properties": {"_id": {"type": "keyword"}}}}              | metadata field
            """)
    void aBadMappingIsRefusedByName(String request, String cause) {
        assertThatThrownBy(() -> Declaration.ofNewIndex(json(request)))
                .isInstanceOf(Failure.class)
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            n | {"gt": 1.5, "lt": 4}                          | 2             | 3
            n | {"gte": -1.5, "lte": "4.5"}                   | -1            | 4
            n | {"gte": 0, "lt": 1e30}                        | 0             | 9223372036854775807
            d | {"gte": "1970-01-02", "lte": "1970-01-02"}    | 86400000      | 172799999
            d | {"gt": "1970-01-01T01:00+01:00", "lt": 99000} | 60000         | 98999
            """)
    void rangesRoundInward(String path, String range, long from, long to) {
        assertThat(new QueryParser(MAPPING, 0, null).parse(json("{\"range\":{\"" + path + "\":" + range + "}}")))
                .isEqualTo(new NumberRange(path, Query.Access.BOTH, from, to));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"query": {"match": {"t": "a"}}}                                                       | true
            {"query": {"match": {"t": "a"}}, "sort": "n"}                                          | false
            {"query": {"match": {"t": "a"}}, "size": 0}                                            | false
            {"query": {"bool": {"filter": {"match": {"t": "a"}}, "must": {"prefix": {"t": "a"}}}}} | false
            {"post_filter": {"fuzzy": {"t": "a"}}}                                                 | true
            """)
    void onlyScoredOrFuzzyTextTakesARoundForStatistics(String request, boolean needed) {
        assertThat(SearchRequest.parse(List.of(MAPPING), json(request), 0, new SearchMemory(1 << 30).reserve())
                        .search()
                        .needsStatistics())
                .isEqualTo(needed);
    }

    @ParameterizedTest
    @CsvSource({
        "2, 5, 2",
        "-2, 5, 3",
        "-9, 5, 0",
        "75%, 5, 3",
        "-25%, 5, 4",
        "2<-25% 9<-3, 2, 2",
        "2<-25% 9<-3, 8, 6",
        "2<-25% 9<-3, 10, 7"
    })
    void minimumShouldMatchCountsFromEitherEnd(String rule, int clauses, int required) {
        assertThat(new MinimumMatch(rule).of(clauses)).isEqualTo(required);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "a.x"                                  | {"a":[{"x":1.50}]}
            ["b", "*.y"]                           | {"a":[{"y":2},{"y":3}],"b.c":null}
            {"includes": "a", "excludes": "a.y"}   | {"a":[{"x":1.50},7]}
            """)
    void aSourceFilterReachesIntoArraysAndDottedNames(String filter, String kept) {
        byte[] source = "{\"a\": [{\"x\": 1.50, \"y\": 2}, {\"y\": 3}, 7], \"b.c\": null}".getBytes(UTF_8);
        assertThat(new SourceFiltering().apply(requireNonNull(SourceFilter.parse(json(filter))), source))
                .asString(UTF_8)
                .isEqualTo(kept);
    }

    @Test
    void doublesKeepTheirOrder() {
        assertThat(Stream.of("-1e300", "-2.5", "-1e-300", "0", "1e-300", "2.5", "1e300")
                        .map(text -> Values.number("p", FieldType.DOUBLE, text))
                        .toList())
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"term": {"k": #}}           | 42.50 | 42.5
            {"terms": {"k": [#]}}        | 1e2   | 100.0
            {"match": {"t": #}}          | 42.50 | 42.5
            {"match": {"k": #}}          | 42.50 | 42.5
            {"fuzzy": {"k": #}}          | 42.50 | 42.5
            {"range": {"k": {"gt": #}}}  | 42.50 | 42.5
            {"prefix": {"k": #}}         | 1e2   | 1e2
            {"ids": {"values": [#]}}     | 0.00000010 | 0.00000010
            {"term": {"n": #}}           | 9007199254740993.0 | 9007199254740993
            """)
    void aNumberStandsForTheTextThatOpenSearchMakesOfIt(String query, String number, String text) {
        assertThat(new QueryParser(MAPPING, 0, null).parse(json(query.replace("#", number))))
                .isEqualTo(new QueryParser(MAPPING, 0, null).parse(json(query.replace("#", '"' + text + '"'))));
    }
}
