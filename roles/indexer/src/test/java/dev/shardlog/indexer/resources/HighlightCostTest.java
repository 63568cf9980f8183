package dev.shardlog.indexer.resources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What analysers make of a text at search time is counted as it is made. JSON is written with single quotes. */
class HighlightCostTest {
    private static final String SYNONYMS =
            IntStream.range(0, 500).mapToObj(n -> "w" + n).collect(joining(","));

    private final Rig rig = new Rig(1, 1, 1, 1, 1).startAll();

    HighlightCostTest() {
        rig.await(rig.indexes.create("shop", json("""
                {'settings': {'max_ngram_diff': 60, 'analysis': {
                   'tokenizer': {'grams': {'type': 'ngram', 'min_gram': 1, 'max_gram': 60}},
                   'filter': {'same': {'type': 'synonym', 'synonyms': ['tv => %s']}, 'none': {'type': 'length', 'min': 99}},
                   'analyzer': {'wide': {'tokenizer': 'standard', 'filter': ['same']},
                                'vain': {'tokenizer': 'grams', 'filter': ['none']}}}},
                 'mappings': {'properties': {'tags': {'type': 'text', 'analyzer': 'wide'}, 'title': {'type': 'text'}}}}""".formatted(SYNONYMS))));
    }

    @Test
    void manyTagsWithManySynonymsAreRefusedWhileAnotherTokenIsServed() {
        for (int n = 0; n < 2; n++) {
            // Only earlier rules take a document with so many words.
            Write big = Write.upsert("shop", "big-" + n, new String(json("{'tags':" + tags(30_000) + "}"), UTF_8));
            rig.log.getFirst().add(new LogRecord(n, 0, big, LogRecord.RARE_DATES_RULES));
        }
        assertRefusedWhileAnotherTokenIsServed("which is the limit");
    }

    @Test
    void soAreThoseOfDocumentsWithinTheLimits() {
        for (int n = 0; n < 10; n++) {
            put("big-" + n, "{'tags':" + tags(6000) + "}");
        }
        assertRefusedWhileAnotherTokenIsServed("highlights, explanations and suggestions take over 200000000 steps");
        assertThat(rig.await(search("a", "{'size':0,'query':{'match':{'tags':'w7'}}}"))
                        .at("/hits/total/value")
                        .asInt())
                .isEqualTo(11);
    }

    private void assertRefusedWhileAnotherTokenIsServed(String limit) {
        put("small", "{'title':'small','tags':" + tags(20) + "}");
        rig.refresh("shop");
        CompletableFuture<JsonReply> heavy =
                search("a", "{'size':50,'query':{'match':{'tags':'w7'}},'highlight':{'fields':{'tags':{}}}}");
        CompletableFuture<JsonReply> light = search(
                "b",
                "{'query':{'bool':{'must':[{'match':{'tags':'tv'}},{'match':{'title':'small'}}]}},'highlight':{'fields':{'tags':{}}}}");

        assertThat(rig.await(light).at("/hits/hits/0/highlight/tags/4").asString())
                .isEqualTo("<em>tv</em>");
        assertRefused(heavy, limit);
    }

    @Test
    void theMatchesOfOneHitCountAsMemory() {
        put("big", "{'tags':" + tags(6000) + "}");
        rig.refresh("shop");

        assertRefused(search("a", "{'query':{'match':{'tags':'tv'}},'highlight':{'fields':{'tags':{}}}}"), "memory");
    }

    @Test
    void theLongestPlainTextIsStillHighlighted() {
        put("long", "{'title':'" + "Oak desk with two drawers. ".repeat(37_000) + "'}");
        rig.refresh("shop");

        assertThat(rig.await(
                                search(
                                        "a",
                                        "{'_source':false,'query':{'match':{'title':'oak desk'}},'highlight':{'fields':{'title':{}}}}"))
                        .at("/hits/hits/0/highlight/title"))
                .hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"oak ", "oak. ", "oak.", "oak, ", "oak.) ", "oak ...................", "oak 1.1.1.1.1.1."})
    void cuttingTheLongestTextStaysWithinTheCountedSteps(String piece) {
        put("long", "{'title':'" + (piece + " ".repeat(8)).repeat(900_000 / (piece.length() + 8)) + "'}");
        rig.refresh("shop");

        assertThat(rig.await(
                                search(
                                        "a",
                                        "{'_source':false,'query':{'match':{'title':'oak'}},'highlight':{'fragment_size':5,'fields':{'title':{}}}}"))
                        .at("/hits/hits/0/highlight/title"))
                .hasSize(5);
    }

    @Test
    void wordsThatAFilterDropsCountInQueriesAndInAnalyze() {
        put("small", "{'title':'small'}");
        rig.refresh("shop");
        String clause = "{'match':{'title':{'analyzer':'vain','query':'" + "tv".repeat(10_000) + "'}}}";

        assertRefused(
                search(
                        "a",
                        "{'query':{'bool':{'should':[" + String.join(",", Collections.nCopies(120, clause)) + "]}}}"),
                "analysing the texts of one search");
        assertRefused(
                rig.indexes.analyze(
                        "shop",
                        json("{'analyzer':'vain','text':" + Collections.nCopies(25, "'" + "tv".repeat(5000) + "'")
                                + "}"),
                        Principal.CLUSTER),
                "[_analyze]");
    }

    private static String tags(int count) {
        return Collections.nCopies(count, "'tv'").stream().collect(joining(",", "[", "]"));
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    private void put(String id, String document) {
        rig.append(Write.upsert("shop", id, document.replace('\'', '"')));
    }

    private CompletableFuture<JsonReply> search(String token, String body) {
        return rig.client.searching().search("shop", new SearchParameters(Map.of(), token), json(body));
    }

    private void assertRefused(CompletableFuture<JsonReply> answer, String limit) {
        assertThatThrownBy(() -> rig.await(answer))
                .hasMessageContaining(limit)
                .isInstanceOfSatisfying(
                        Failure.class,
                        failure -> assertThat(failure.kind()).isIn(Failure.Kind.INVALID, Failure.Kind.TOO_LARGE));
    }
}
