package dev.shardlog.indexer.resources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A search that would stall or fill an indexer is refused by the name of its limit. */
class SearchLimitsTest {
    private static final int PRODUCTS = 40;

    @Test
    void costlyPatternsStringsHighlightsAndSuggestionsAreRefused() {
        Rig rig = new Rig(1, 1, 1, 1, 1).startAll();
        rig.create("shop", "{\"t\":{\"type\":\"text\"},\"k\":{\"type\":\"keyword\"},\"d\":{\"type\":\"date\"}}");
        IntStream.range(0, PRODUCTS)
                .forEach(n -> rig.append(Write.upsert(
                        "shop",
                        "" + n,
                        "{\"t\":\"%s lamp%c\",\"k\":\"a\",\"d\":\"20%02d-01-01\"}"
                                .formatted("oak ".repeat(3000), 'a' + n % 26, n))));
        rig.refresh("shop");
        Map<String, String> limits = new LinkedHashMap<>();
        limits.put("'query':{'regexp':{'k':'((a{999}){999}){999}'}}", "repeats written out");
        limits.put("'query':{'regexp':{'k':'.*a.{99}&.*b.{99}&.*c.{99}&.*d.{99}'}}", "repeats written out");
        limits.put("'query':{'regexp':{'k':'" + "(".repeat(400) + "a" + ")".repeat(400) + "'}}", "groups");
        limits.put("'query':{'regexp':{'k':'(a?){2000}'}}", "optional parts");
        limits.put("'query':{'wildcard':{'k':'*a" + "?".repeat(60) + "'}}", "cannot be used");
        limits.put("'aggs':{'a':{'terms':{'field':'k','include':'.*a.{60}'}}}", "cannot be used");
        limits.put("'query':{'query_string':{'query':'" + "k:*a ".repeat(300) + "'}}", "at most 256 times");
        limits.put("'query':{'query_string':{'query':'" + "(".repeat(9000) + "'}}", "opening brackets");
        limits.put(
                "'query':{'simple_query_string':{'fields':['k'],'query':'" + "a+b|".repeat(100) + "'}}", "levels deep");
        limits.put(
                "'query':{'simple_query_string':{'fields':['none'],'query':'" + "a+b|".repeat(8000) + "'}}", "clauses");
        limits.put("'query':{'query_string':{'query':'" + "oak* ".repeat(5000) + "'}}", "clauses");
        limits.put(
                "'size':40,'query':{'match':{'t':'oak'}},'highlight':{'fields':{'t':{}},'number_of_fragments':0,'post_tags':[],'pre_tags':['"
                        + "x".repeat(1000) + "']}",
                "bytes");
        limits.put("'aggs':{'a':{'date_histogram':{'field':'d','calendar_interval':'second'}}}", "buckets");
        limits.put(
                "'suggest':{'s':{'text':'" + "lampo1 ".repeat(9) + "','phrase':{'field':'t','max_errors':9}}}",
                "too many corrections");
        limits.put("'suggest':{'s':{'text':'" + "a ".repeat(400) + "','term':{'field':'t'}}}", "128 words");
        limits.forEach((search, limit) -> assertThatThrownBy(
                        () -> rig.search("shop", "{" + search.replace('\'', '"') + "}"), "%.80s", search)
                .hasMessageContaining(limit)
                .isInstanceOfSatisfying(
                        Failure.class,
                        failure -> assertThat(failure.kind()).isIn(Failure.Kind.INVALID, Failure.Kind.TOO_LARGE)));
        assertThat(rig.count("shop", "{\"regexp\":{\"k\":\"[a-z0-9]{1,64}\"}}")).isEqualTo(PRODUCTS);
        assertThat(rig.count("shop", "{\"match_bool_prefix\":{\"t\":\"" + "𐐨".repeat(300) + "\"}}"))
                .isZero();
    }
}
