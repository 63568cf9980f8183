package dev.shardlog.simulator.names;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.jobs.JobScene;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Work that outlasts a request keeps its index, at whichever step the name is taken over. */
@Tag("slow")
class NameTakeoverTest {
    private static final int SHARDS = 4;
    private static final int PRODUCTS = 24;
    private static final int PAGE = 6;

    private JobScene scene = new JobScene(1, Duration.ofHours(1));

    /** Each product has the same seq_no in both indexes, so only a term or a scope can tell them apart. */
    private List<String> fill(String first) {
        List<String> ids = IntStream.range(0, 1000)
                .mapToObj(n -> "p" + n)
                .filter(id -> Write.shardOf(first, id, SHARDS) != Write.shardOf("next", id, SHARDS))
                .limit(PRODUCTS)
                .toList();
        StringBuilder bulk = new StringBuilder();
        long[] tails = new long[SHARDS];
        scene.ask("GET /_log/shards", "")
                .get("shards")
                .forEach(shard ->
                        tails[shard.get("shard").asInt()] = shard.get("tail").asLong());
        for (String id : ids) {
            int one = Write.shardOf(first, id, SHARDS);
            int other = Write.shardOf("next", id, SHARDS);
            while (tails[one] != tails[other]) {
                int lower = tails[one] < tails[other] ? one : other;
                bulk.append(action("padding", paddingIn(lower), "{}"));
                tails[lower]++;
            }
            bulk.append(action(first, id, "{'stock':1,'old':true}")).append(action("next", id, "{'stock':2}"));
            tails[one]++;
            tails[other]++;
        }
        assertThat(scene.ask("POST /_bulk?refresh", bulk.toString())
                        .get("errors")
                        .asBoolean())
                .isFalse();
        assertThat(scene.ask("GET /next/_doc/" + ids.getLast(), "").get("_seq_no"))
                .isEqualTo(scene.ask("GET /shop/_doc/" + ids.getLast(), "").get("_seq_no"));
        return ids;
    }

    private static String paddingIn(int shard) {
        return Stream.iterate("x", id -> id + "x")
                .filter(id -> Write.shardOf("padding", id, SHARDS) == shard)
                .findFirst()
                .orElseThrow();
    }

    private static String action(String index, String id, String doc) {
        return "{'index':{'_index':'%s','_id':'%s'}}\n%s\n".formatted(index, id, doc);
    }

    private List<String> prepare(NameTakeover takeover) {
        takeover.prepare(scene);
        return fill(takeover.first());
    }

    /** Runs a request once for each step, in a cluster of its own, until the takeover comes too late. */
    private void atEveryStep(NameTakeover takeover, String route, String body, Check check) {
        int overlaps = 0;
        for (Duration delay = Duration.ZERO; ; delay = delay.multipliedBy(2).plusNanos(300_000)) {
            scene = new JobScene(1, Duration.ofHours(1));
            List<String> ids = prepare(takeover);
            scene.ask(
                    "POST /_bulk?refresh",
                    ids.stream()
                            .map(id -> action("source", "s" + id, "{'stock':3,'copied':true}"))
                            .collect(joining()));
            CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
            scene.http.send(route, body.replace('\'', '"'), answer::complete);
            scene.world.runFor(delay);
            if (answer.isDone()) {
                assertThat(overlaps).isGreaterThan(3);
                return;
            }
            overlaps++;
            takeover.carryOut(scene);
            Http.Answer ended = scene.world.await(answer);
            scene.ask("POST /_refresh", "");
            check.after(ended);
        }
    }

    private interface Check {
        void after(Http.Answer answer);
    }

    private void assertSuccessorIsUntouched(NameTakeover takeover) {
        assertThat(scene.found("next").values()).hasSize(PRODUCTS).containsOnly(2L);
        assertThat(scene.ask("GET /next/_mapping", "")
                        .at("/next/mappings/properties")
                        .propertyNames())
                .containsExactly("stock");
        if (takeover == NameTakeover.DELETE) {
            assertThat(scene.tryTo("GET /shop", "").status()).isEqualTo(404);
        } else if (takeover == NameTakeover.DELETE_AND_CREATE) {
            assertThat(scene.found("shop")).isEmpty();
            assertThat(scene.ask("GET /shop/_mapping", "").at("/shop/mappings/properties"))
                    .isEmpty();
        }
        if (takeover == NameTakeover.SWAP_AND_DELETE) {
            assertThat(scene.tryTo("GET /first", "").status()).isEqualTo(404);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aDeletionByQueryStaysInItsIndex(NameTakeover takeover) {
        atEveryStep(
                takeover,
                "POST /shop/_delete_by_query?q=stock:1&conflicts=proceed&scroll_size=" + PAGE,
                "",
                answer -> assertSuccessorIsUntouched(takeover));
    }

    @ParameterizedTest
    @EnumSource
    void anUpdateByQueryStaysInItsIndex(NameTakeover takeover) {
        atEveryStep(
                takeover,
                "POST /shop/_update_by_query?q=stock:1&conflicts=proceed&scroll_size=" + PAGE,
                "",
                answer -> assertSuccessorIsUntouched(takeover));
    }

    /** If the takeover is first, the request begins with the new index. */
    @ParameterizedTest
    @EnumSource
    void aCopyIsNotSplitBetweenTwoIndexes(NameTakeover takeover) {
        atEveryStep(
                takeover,
                "POST /_reindex",
                "{'source':{'index':'source','size':" + PAGE + "},'dest':{'index':'shop'}}",
                answer -> {
                    long inSuccessor = scene.ask("GET /next,shop/_count?q=copied:true&ignore_unavailable=true", "")
                            .get("count")
                            .asLong();
                    assertThat(inSuccessor).isIn(0L, (long) PRODUCTS);
                    if (takeover == NameTakeover.SWAP && answer.isOk() && inSuccessor == 0) {
                        assertThat(scene.found("first")).hasSize(2 * PRODUCTS);
                    }
                });
    }

    @ParameterizedTest
    @EnumSource
    void aCopyReadsOneIndex(NameTakeover takeover) {
        atEveryStep(
                takeover,
                "POST /_reindex",
                "{'source':{'index':'shop','size':" + PAGE + "},'dest':{'index':'copy'}}",
                answer -> {
                    if (answer.isOk() && answer.json().get("total").asInt() > 0) {
                        Map<String, Long> copy = scene.found("copy");
                        assertThat(copy).hasSize(PRODUCTS);
                        assertThat(copy.values().stream().distinct()).hasSize(1);
                    }
                });
    }

    @ParameterizedTest
    @EnumSource
    void aScrollAndAPointInTimeShowTheirIndexOrEnd(NameTakeover takeover) {
        prepare(takeover);
        List<String> scrolls = new ArrayList<>();
        for (int pages = 0; pages < PRODUCTS / PAGE - 1; pages++) {
            String id = scene.ask("POST /shop/_search?scroll=5m&size=" + PAGE, "")
                    .get("_scroll_id")
                    .asString();
            scrolls.add("{'scroll_id':'" + id + "'}");
            IntStream.range(0, pages).forEach(page -> scene.ask("POST /_search/scroll", scrolls.getLast()));
        }
        JsonNode point =
                scene.ask("POST /shop/_search/point_in_time?keep_alive=5m", "").get("pit_id");

        takeover.carryOut(scene);

        List<Http.Answer> answers = new ArrayList<>(
                List.of(scene.tryTo("POST /_search", "{'size':" + PAGE + ",'pit':{'id':" + point + "}}")));
        scrolls.forEach(scroll -> answers.add(scene.tryTo("POST /_search/scroll", scroll)));
        for (Http.Answer answer : answers) {
            assertThat(answer.status()).as("%s", answer).isEqualTo(takeover == NameTakeover.SWAP ? 200 : 404);
            assertThat(answer.json().findValues("stock").stream().map(JsonNode::asInt))
                    .isEqualTo(Stream.generate(() -> 1)
                            .limit(answer.isOk() ? PAGE : 0)
                            .toList());
        }
    }

    @ParameterizedTest
    @EnumSource
    void anExportIsOfOneWholeIndexOrIsRefused(NameTakeover takeover) {
        atEveryStep(takeover, "POST /shop/_export", "", answer -> {
            if (answer.isOk()) {
                String index = answer.json().get("index").asString();
                boolean isNew =
                        index.equals("shop") && answer.json().get("generation").asInt() > 0;
                assertThat(scene.exported(answer.json()).stream()
                                .map(line -> line.at("/_source/stock").asInt()))
                        .isEqualTo(Stream.generate(() -> index.equals("next") ? 2 : 1)
                                .limit(isNew ? 0 : PRODUCTS)
                                .toList());
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void aJobEndsWithItsOwnSourceOrFails(NameTakeover takeover) {
        for (int millis : List.of(0, 30, 200, 1000)) {
            scene = new JobScene(1, Duration.ofHours(1));
            prepare(takeover);
            boolean reindexes = takeover.first().equals("first");
            scene.ask("PUT /_log/jobs/back", JobScene.restoring(takeover.first(), scene.now()));
            if (reindexes) {
                scene.ask("PUT /moved", "");
                scene.ask("PUT /_log/jobs/moved", "{'reindex':'shop'}");
            }
            scene.world.runFor(Duration.ofMillis(millis));
            if (reindexes && scene.ask("GET /_alias/shop", "").has("moved")) {
                return;
            }
            takeover.carryOut(scene);

            scene.awaitDone("back");
            assertThat(scene.found("back").values()).hasSize(PRODUCTS).containsOnly(1L);
            if (reindexes) {
                assertThat(scene.awaitEnd("moved").get("state").asString()).isEqualTo("failed");
                assertThat(scene.ask("GET /_alias/shop", "").propertyNames()).containsExactly("next");
            }
            assertSuccessorIsUntouched(takeover);
        }
    }

    private static String condition(JsonNode read, Object term) {
        return "?if_seq_no=" + read.get("_seq_no") + "&if_primary_term=" + term;
    }

    private Http.Answer put(String id, String condition, String key) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        scene.http.send(
                "PUT /shop/_doc/" + id + condition,
                "{\"stock\":9}",
                Http.keyed(key.isEmpty() ? null : key),
                answer::complete);
        return scene.world.await(answer);
    }

    @ParameterizedTest
    @EnumSource
    void noConditionCrossesATakeover(NameTakeover takeover) {
        List<String> ids = prepare(takeover);
        String id = ids.getFirst();
        JsonNode read = scene.ask("GET /shop/_doc/" + id, "");
        String applied = condition(scene.ask("GET /shop/_doc/" + ids.getLast(), ""), 1);
        Http.Answer first = put(ids.getLast(), applied, "before");
        assertThat(first.status()).isEqualTo(200);

        takeover.carryOut(scene);

        assertThat(put(ids.getLast(), applied, "before").json().get("_seq_no"))
                .isEqualTo(first.json().get("_seq_no"));
        for (Object term : List.of(1, read.get("_primary_term"))) {
            assertThat(put(id, condition(read, term), "").status()).isEqualTo(409);
            assertThat(put(id, condition(read, term), "after-" + term).status()).isEqualTo(409);
        }
        assertThat(scene.found("next").values()).containsOnly(2L);
        JsonNode written = put(id, "", "").json();
        assertThat(put(id, condition(written, written.get("_primary_term")), "").status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @EnumSource(names = {"SWAP", "REPLACE_BY_ALIAS"})
    void aConditionThatIsHeldByASwapDoesNotCrossIt(NameTakeover takeover) {
        List<String> ids = prepare(takeover);
        List<CompletableFuture<Http.Answer>> answers = new ArrayList<>();
        List<String> routes = ids.stream()
                .map(id -> "PUT /shop/_doc/" + id + condition(scene.ask("GET /shop/_doc/" + id, ""), 1))
                .toList();
        for (String route : routes) {
            CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
            scene.http.after(
                    Duration.ofMillis(answers.size()), () -> scene.http.send(route, "{\"stock\":9}", answer::complete));
            answers.add(answer);
        }

        takeover.carryOut(scene);

        assertThat(answers.stream().map(answer -> scene.world.await(answer).status()))
                .contains(409);
        scene.ask("POST /_refresh", "");
        assertThat(scene.found("next").values()).containsOnly(2L);
    }

    @Test
    void anIndexThatTakesTheNameOfAnAliasHasATermOfItsOwn() {
        scene.ask("PUT /next", "{'aliases':{'shop':{}}}");
        scene.ask("DELETE /next/_alias/shop", "");
        JsonNode written = put("a", "", "").json();

        assertThat(put("a", condition(written, 1), "").status()).isEqualTo(409);
        assertThat(scene.ask("GET /shop/_doc/a", "").get("_primary_term")).isEqualTo(written.get("_primary_term"));
        assertThat(put("a", condition(written, written.get("_primary_term")), "")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aTermThatWasReadBeforeAnIndexGotAnAliasStillHolds() {
        JsonNode one = scene.ask("PUT /next/_doc/a", "{}");
        JsonNode other = scene.ask("PUT /next/_doc/b", "{}");
        scene.ask("PUT /next/_alias/shop", "");

        assertThat(put("a", condition(one, one.get("_primary_term")), "").status())
                .isEqualTo(200);
        assertThat(scene.tryTo("PUT /next/_doc/b" + condition(other, 1), "{}").status())
                .isEqualTo(200);
    }
}
