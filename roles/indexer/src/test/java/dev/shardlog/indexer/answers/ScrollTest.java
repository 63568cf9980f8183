package dev.shardlog.indexer.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.PinMessages;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A scroll gives each hit of one instant exactly once, or fails. */
@Tag("slow")
class ScrollTest {
    private static final int PRODUCTS = 300;

    private final Rig rig = new Rig(1, 8, 4).startAll();

    private long connection;

    @BeforeEach
    void fill() {
        for (String index : List.of("shop", "shop-b")) {
            rig.create(index, "{\"brand\":{\"type\":\"keyword\"},\"price\":{\"type\":\"long\"}}");
            IntStream.range(0, PRODUCTS).forEach(n -> write(index, n, 0));
        }
        rig.refresh("shop");
        // These change in place, so the scroll needs copies of their columns.
        IntStream.range(0, PRODUCTS / 2).forEach(n -> write("shop", n, 1));
        rig.refresh("shop");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'track_scores':false",
                "'sort':'_doc'",
                "'sort':[{'_doc':'desc'},'price']",
                "'sort':['brand','_doc']",
                "'sort':{'price':'desc'}",
                "'sort':['brand','_score']",
                "'query':{'match':{'title':'oak'}}",
                "'query':{'prefix':{'brand':'b1'}}"
            })
    void pagesJoinUpToTheSearchAtTheStartWhateverIsWrittenSince(String search) {
        JsonNode whole = rig.search("shop*", ("{'size':1000," + search + "}").replace('\'', '"'))
                .get("hits");
        List<JsonNode> hits = new ArrayList<>();
        JsonNode page = start("{'size':37," + search + "}");
        for (int round = 2; !page.at("/hits/hits").isEmpty(); round++) {
            assertThat(page.at("/hits/total")).isEqualTo(whole.get("total"));
            page.at("/hits/hits").forEach(hits::add);
            for (int n = round; n < PRODUCTS + 20; n += 5) {
                write("shop", n, round);
            }
            rig.append(Write.delete("shop", "" + 7 * round));
            rig.refresh("shop");
            page = next(page, "");
        }
        assertThat(hits).isNotEmpty().containsExactlyElementsOf(whole.get("hits"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'weight':'asc'}", "{'weight':'desc'}", "{'later':{'unmapped_type':'long'}}"})
    void pagesJoinUpAfterTheFieldThatSortsThemGetsItsFirstFraction(String sort) {
        IntStream.range(0, PRODUCTS).forEach(n -> rig.append(Write.set("shop", "" + n, "{\"weight\":" + n + "}")));
        rig.refresh("shop");
        JsonNode whole = start("{'size':1000,'sort':" + sort + "}").at("/hits/hits");
        JsonNode page = start("{'size':100,'sort':" + sort + "}");

        rig.append(Write.upsert("shop", "new", "{\"weight\":0.5,\"later\":0.5}"));
        rig.refresh("shop");

        List<JsonNode> hits = new ArrayList<>();
        for (; !page.at("/hits/hits").isEmpty(); page = next(page, "")) {
            page.at("/hits/hits").forEach(hits::add);
        }
        assertThat(hits).hasSize(2 * PRODUCTS).containsExactlyElementsOf(whole);
    }

    @Test
    void aChangeOfAnalysersEndsOnlyScrollsWithAQuery() {
        JsonNode all = start("{}");
        JsonNode some = start("{'query':{'match':{'title':'oak desks'}}}");
        configure("{'refresh_interval':'5s'}");
        assertThat(next(some, "").at("/hits/hits")).hasSize(10);

        configure("{'analysis.analyzer.default_search.type':'english'}");

        assertMissing(some, "");
        assertThat(next(all, "").at("/hits/hits")).hasSize(10);
    }

    private void configure(String settings) {
        rig.await(rig.indexes.configure("shop", settings.replace('\'', '"').getBytes(UTF_8)));
    }

    @Test
    void aTimeoutCutsASearchShortAndSaysSoButNeverAScroll() {
        JsonNode cut = rig.search("shop", "{\"timeout\":\"0ms\"}");
        assertThat(cut.get("timed_out").booleanValue()).isTrue();
        assertThat(cut.at("/hits/hits")).isEmpty();
        assertThat(rig.search("shop", "{\"timeout\":\"1h\"}").get("timed_out").booleanValue())
                .isFalse();
        assertThat(next(start("{'timeout':'0ms'}"), "").at("/hits/hits")).hasSize(10);
    }

    @Test
    void aSearchMayNameIndexesButAScrollMayNot() {
        String query =
                "{'indices_boost':[{'*-b':3},{'shop-b':5}],'query':{'term':{'_index':{'value':'shop-*','boost':2}}}}";
        JsonNode hits = rig.search("shop*", query.replace('\'', '"')).get("hits");
        assertThat(hits.at("/total/value").intValue()).isEqualTo(PRODUCTS);
        assertThat(hits.findValuesAsString("_index")).containsOnly("shop-b");
        assertThat(hits.get("max_score").floatValue()).isEqualTo(6);
        assertThatThrownBy(() -> start(query))
                .hasMessageContaining("[indices_boost]")
                .hasMessageContaining("[_index]");
    }

    @Test
    void slicesShareTheHitsAmongThem() {
        List<String> hits = new ArrayList<>();
        for (int slice = 0; slice < 3; slice++) {
            JsonNode some =
                    start("{'size':1000,'slice':{'id':" + slice + ",'max':3}}").at("/hits/hits");
            assertThat(some).isNotEmpty();
            some.forEach(hit -> hits.add(hit.get("_index") + "/" + hit.get("_id")));
        }
        assertThat(hits).hasSize(2 * PRODUCTS).doesNotHaveDuplicates();
    }

    @Test
    void aPageThatFailsWhileAnIndexerIsPausedIsNotSkipped() {
        JsonNode first = start("{'size':50}");
        List<JsonNode> hits = new ArrayList<>(first.at("/hits/hits").values());
        int failures = 0;
        for (SimNode node : rig.nodes.values()) {
            node.pause();
            try {
                hits.addAll(next(first, "").at("/hits/hits").values());
            } catch (Failure failure) {
                assertThat(failure.isTransient()).isTrue();
                failures++;
            }
            node.resume();
        }
        for (int page = 0; page < 12; page++) {
            hits.addAll(next(first, "").at("/hits/hits").values());
        }
        assertThat(failures).isEqualTo(2);
        assertThat(hits).hasSize(2 * PRODUCTS).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPageCanBeAskedForAgainIfItsHomeFellSilentAsTheCursorMoved(boolean arrives) {
        JsonNode first = start("{'size':200}");
        rig.losesRequest = request -> !arrives && request instanceof PinMessages.Advance;
        rig.losesAnswerTo = PinMessages.Advance.class::isInstance;

        assertUnavailable(first);

        rig.world.runFor(Duration.ofSeconds(15));
        rig.losesRequest = request -> false;
        rig.losesAnswerTo = request -> false;
        assertAreAllHits(first, next(first, ""), next(first, ""));
    }

    @Test
    void aPageIsNotRepeatedWhileItsHomeHasNotHeardThatItWasGiven() {
        JsonNode first = start("{'size':200}");
        AtomicInteger steps = new AtomicInteger();
        rig.losesRequest = request -> request instanceof PinMessages.Advance && steps.incrementAndGet() > 1;
        JsonNode second = rig.await(rig.client
                .scrolling()
                .next(first.get("_scroll_id").asString(), "10m", SearchParameters.NONE, Principal.CLUSTER, connection));

        assertUnavailable(first);
        rig.world.runFor(Duration.ofSeconds(50));
        assertMissing(first, "");

        rig.losesRequest = request -> false;
        rig.world.runFor(Duration.ofSeconds(15));
        assertAreAllHits(first, second, next(first, ""));
    }

    private void assertUnavailable(JsonNode page) {
        assertThatThrownBy(() -> next(page, "")).hasFieldOrPropertyWithValue("kind", Failure.Kind.RETRYABLE);
    }

    private static void assertAreAllHits(JsonNode... pages) {
        assertThat(List.of(pages))
                .flatMap(page -> page.at("/hits/hits").values())
                .hasSize(2 * PRODUCTS)
                .doesNotHaveDuplicates();
    }

    @Test
    void aScrollEndsWithItsIndexers() {
        JsonNode first = start("{}");
        List.copyOf(rig.nodes.keySet()).forEach(name -> rig.restart(name, rig.disks.get(name)));
        rig.awaitReady();
        assertMissing(first, "");
    }

    @Test
    void aScrollLastsWhileItIsUsedAndNoLonger() {
        JsonNode first = start("{}");
        for (int page = 0; page < 3; page++) {
            rig.world.runFor(Duration.ofSeconds(40));
            assertThat(next(first, "").at("/hits/hits")).hasSize(10);
        }
        rig.world.runFor(Duration.ofSeconds(63));
        assertMissing(first, "");
    }

    @Test
    void aPageNeverShortensTheTimeThatWasAskedFor() {
        JsonNode first = start("{}");
        rig.await(rig.client
                .scrolling()
                .next(first.get("_scroll_id").asString(), "5s", SearchParameters.NONE, Principal.CLUSTER, connection));
        rig.world.runFor(Duration.ofSeconds(40));
        assertThat(next(first, "").at("/hits/hits")).hasSize(10);
    }

    @Test
    void anotherTokenCanNeitherReadNorCloseAScroll() {
        JsonNode first = start("{}");
        assertMissing(first, "other");
        assertThat(closeAll("other")).isZero();
        assertThat(closeAll("")).isOne();
        assertMissing(first, "");
    }

    @Test
    void scrollsPastTheLimitAreRefusedUntilSomeAreClosed() {
        assertThatThrownBy(() -> IntStream.range(0, 1001).forEach(n -> start("{'size':1}")))
                .hasMessageContaining("close some")
                .hasFieldOrPropertyWithValue("kind", Failure.Kind.OVERLOADED);
        assertThat(closeAll("")).isGreaterThanOrEqualTo(500);
        assertThat(start("{}").at("/hits/hits")).hasSize(10);
    }

    /** With 600 products, a size of 400 gives two pages. */
    @ParameterizedTest
    @CsvSource({
        "100, 2, 1",
        "100, 2, 3",
        "100, 3, 1",
        "100, 4, 7",
        "100, 6, 2",
        "100, 7, 1",
        "400, 2, 1",
        "400, 2, 3",
        "250, 2, 2",
        "600, 2, 1"
    })
    void aLostAnswerSkipsNoPageInSilence(int size, int lostPage, int times) {
        List<JsonNode> whole = hitsOf(rig.search("shop*", "{\"size\":1000,\"sort\":\"price\"}"));
        List<JsonNode> hits = new ArrayList<>();
        JsonNode page = start("{'sort':'price','size':" + size + "}");
        try {
            for (int number = 2; !page.at("/hits/hits").isEmpty(); number++) {
                hits.addAll(hitsOf(page));
                for (int lost = 0; number == lostPage && lost < times; lost++) {
                    connection++;
                    next(page, "");
                }
                connection++;
                page = next(page, "");
            }
            assertThat(hits).isEqualTo(whole);
        } catch (Failure ended) {
            assertThat(ended).hasMessageContaining("may have been lost");
            assertThat(lostPage).as("only the first id cannot be repeated").isEqualTo(2);
            assertThat(size).isLessThan(whole.size());
        }
    }

    @ParameterizedTest
    @CsvSource({"100, false", "100, true", "400, true", "250, true", "600, false"})
    void aClientMayKeepSendingTheFirstId(int size, boolean onOneConnection) {
        JsonNode first = start("{'sort':'price','size':" + size + "}");
        List<JsonNode> hits = new ArrayList<>();
        connection = onOneConnection ? 7 : 0;
        for (JsonNode page = first; !page.at("/hits/hits").isEmpty(); page = next(first, "")) {
            hits.addAll(hitsOf(page));
        }
        assertThat(hits).isEqualTo(hitsOf(rig.search("shop*", "{\"size\":1000,\"sort\":\"price\"}")));
    }

    @Test
    void aLateCopyOfAnEarlierRequestMovesNothing() {
        JsonNode first = start("{'size':100}");
        JsonNode second = next(first, "");
        JsonNode fourth = next(next(second, ""), "");
        assertMissing(first, "");
        assertMissing(second, "");
        assertThat(hitsOf(next(next(fourth, ""), ""))).hasSize(100);
    }

    @Test
    void eachSearchOfAPointInTimeHasItsOwnNow() {
        rig.create("offers", "{\"until\":{\"type\":\"date\"}}");
        SearchParameters keep = new SearchParameters(Map.of("keep_alive", "5m"));
        long nowMillis = rig.await(rig.client.pointsInTime().open("offers", keep))
                .get("creation_time")
                .longValue();
        rig.append(Write.upsert("offers", "sale", "{\"until\":\"" + Instant.ofEpochMilli(nowMillis + 20_000) + "\"}"));
        rig.refresh("offers");
        JsonNode point = rig.await(rig.client.pointsInTime().open("offers", keep));
        byte[] running = ("{\"pit\":{\"id\":" + point.get("pit_id")
                        + "},\"query\":{\"range\":{\"until\":{\"gt\":\"now\"}}}}")
                .getBytes(UTF_8);

        assertThat(hitsOf(rig.await(rig.client.pointsInTime().search(SearchParameters.NONE, running))))
                .hasSize(1);
        rig.world.runFor(Duration.ofSeconds(30));
        assertThat(hitsOf(rig.await(rig.client.pointsInTime().search(SearchParameters.NONE, running))))
                .isEmpty();
    }

    private static List<JsonNode> hitsOf(JsonNode page) {
        return page.at("/hits/hits").valueStream().toList();
    }

    private void write(String index, int product, int round) {
        rig.append(Write.upsert(
                index,
                "" + product,
                "{\"title\":\"%s\",\"brand\":\"b%d-%d\",\"price\":%d}"
                        .formatted("oak ".repeat(product % 3) + "desk", product % 4, round, (product + round) % 11)));
    }

    private JsonNode start(String search) {
        return rig.await(rig.client
                .scrolling()
                .start(
                        "shop*",
                        new SearchParameters(Map.of("scroll", "1m")),
                        search.replace('\'', '"').getBytes(UTF_8)));
    }

    private JsonNode next(JsonNode page, String token) {
        return rig.await(rig.client
                .scrolling()
                .next(
                        page.get("_scroll_id").asString(),
                        "1m",
                        new SearchParameters(Map.of(), token),
                        Principal.CLUSTER,
                        connection));
    }

    private int closeAll(String token) {
        return rig.await(rig.client.scrolling().close(token, List.of("_all")))
                .get("num_freed")
                .intValue();
    }

    private void assertMissing(JsonNode page, String token) {
        assertThatThrownBy(() -> next(page, token))
                .isInstanceOfSatisfying(
                        Failure.class,
                        failure -> assertThat(failure.label()).isEqualTo("search_context_missing_exception"));
    }
}
