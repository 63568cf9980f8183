package dev.shardlog.indexer.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.model.TieOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Ties have one order. Each page goes to replicas of its own choosing, and each cluster has another layout and history. */
class PagingTest {
    private static final int PRODUCTS = 240;
    private static final String PROPERTIES =
            "{\"price\":{\"type\":\"long\"},\"title\":{\"type\":\"text\"},\"kind\":{\"type\":\"keyword\"}}";

    private static Rig filled(long seed, int shards, int indexers, String... indexes) {
        Rig rig = new Rig(seed, shards, indexers).startAll();
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, PRODUCTS).boxed().toList());
        for (String index : indexes) {
            rig.create(index, PROPERTIES);
            for (int count : List.of(PRODUCTS, 60, 20)) {
                Collections.shuffle(order, new Random(seed + count));
                order.subList(0, count)
                        .forEach(n -> rig.appendAll(List.of(Write.upsert(
                                index,
                                "" + n,
                                "{\"price\":%d,\"kind\":\"k\",\"title\":\"oak%s\"}"
                                        .formatted(n % 3, " desk".repeat(n % 3))))));
                rig.refresh(index);
            }
        }
        return rig;
    }

    private static List<String> inOrder(ToIntFunction<Integer> rank) {
        return IntStream.range(0, PRODUCTS)
                .boxed()
                .sorted(Comparator.comparingInt(rank).thenComparing(String::valueOf, TieOrder::compare))
                .map(String::valueOf)
                .toList();
    }

    private static JsonNode page(Rig rig, String indexes, String members, int from, int size) {
        String body = "{%s,'from':%d,'size':%d}".formatted(members, from, size).replace('\'', '"');
        return rig.await(rig.client.searching().search(indexes, SearchParameters.NONE, body.getBytes(UTF_8)))
                .at("/hits/hits");
    }

    private static List<String> pages(Rig rig, String members, int size) {
        List<String> ids = new ArrayList<>();
        for (int from = 0; from < PRODUCTS; from += size) {
            ids.addAll(page(rig, "shop", members, from, size).findValuesAsString("_id"));
        }
        return ids;
    }

    @ParameterizedTest
    @CsvSource({"1,1,1,12", "2,4,2,7", "3,16,6,25"})
    void pagesFitTogetherAlikeInEveryLayout(long seed, int shards, int indexers, int size) {
        Rig rig = filled(seed, shards, indexers, "shop");
        for (String counting : List.of(",'track_total_hits':true", ",'track_total_hits':false")) {
            for (String byPrice : List.of(
                    "'sort':['price']", "'query':{'match':{'title':'oak'}}", "'query':{'term':{'title':'oak'}}")) {
                assertThat(pages(rig, byPrice + counting, size)).as(byPrice).isEqualTo(inOrder(n -> n % 3));
            }
            for (String allTied : List.of(
                    "'sort':['kind']",
                    "'query':{'match_all':{}}",
                    "'query':{'term':{'kind':'k'}}",
                    "'query':{'bool':{'filter':{'match':{'title':'oak'}}}}")) {
                assertThat(pages(rig, allTied + counting, size)).as(allTied).isEqualTo(inOrder(n -> 0));
            }
            assertThat(pages(rig, "'sort':['price'],'search_after':[0]".concat(counting), PRODUCTS))
                    .isEqualTo(inOrder(n -> n % 3).subList(PRODUCTS / 3, PRODUCTS));
        }
    }

    /** A search that counts every hit skips none, and so shows the right answer. */
    @Test
    void skippingAmongThousandsOfTiesLosesNoHit() {
        Rig rig = new Rig(1, 1, 1);
        rig.tuning = new IndexerTuning(Duration.ofSeconds(30), 64 << 20, 1 << 20, 2, 1 << 20);
        rig.startAll().create("shop", PROPERTIES);
        Random random = new Random(1);
        for (int n = 0; n < 16_000; n++) {
            int draw = random.nextInt(4000);
            // The best values come late, so that the last hit changes its value while ties are being skipped.
            boolean late = n % 4000 > 3600;
            int value = late && draw < 200 ? 0 : late && draw > 3800 ? 9 : 1 + draw % 3;
            rig.append(Write.upsert(
                    "shop", "" + n, draw == 700 ? "{}" : "{\"price\":%d,\"kind\":\"k%d\"}".formatted(value, value)));
            if (n % 4000 == 3999) {
                rig.refresh("shop");
            }
        }
        for (String field : List.of("price", "kind")) {
            for (String options :
                    List.of("'asc'", "'desc'", "{'missing':'_first'}", "{'order':'desc','missing':'_first'}")) {
                for (String after : List.of("", ",'search_after':[" + (field.equals("kind") ? "'k2'" : "2") + "]")) {
                    String sort = "'sort':[{'%s':%s}]%s,'track_total_hits':".formatted(field, options, after);
                    for (int size : List.of(1, 2, 5, 40)) {
                        assertThat(page(rig, "shop", sort + false, 0, size))
                                .as(sort)
                                .hasSize(size)
                                .isEqualTo(page(rig, "shop", sort + true, 0, size));
                    }
                }
            }
        }
    }

    @Test
    void oneIdInTwoIndexesGoesByTheirNames() {
        Rig rig = filled(1, 8, 4, "b", "a");
        List<String> found = new ArrayList<>();
        for (int from = 0; from < 2 * PRODUCTS; from += 15) {
            page(rig, from % 2 == 0 ? "a,b" : "b,a", "'sort':['price']", from, 15)
                    .forEach(hit -> found.add(
                            hit.get("_index").asString() + hit.get("_id").asString()));
        }
        assertThat(found)
                .isEqualTo(inOrder(n -> n % 3).stream()
                        .flatMap(id -> List.of("a" + id, "b" + id).stream())
                        .toList());
    }

    @Test
    void idsWithOneHashGoByThemselves() {
        Map<Integer, String> byHash = new HashMap<>();
        Random random = new Random(1);
        String one = null;
        String other = "";
        while (one == null) {
            other = Long.toHexString(random.nextLong());
            one = byHash.put(TieOrder.hash(other), other);
        }
        List<String> rising = List.of(one, other).stream().sorted().toList();
        Rig rig = new Rig(1, 1, 1).startAll();
        for (String id : rising.reversed()) {
            rig.append(Write.upsert("shop", id, "{}"));
            rig.refresh("shop");
        }
        for (int from = 0; from < 2; from++) {
            assertThat(page(rig, "shop", "'track_total_hits':false", from, 1).findValuesAsString("_id"))
                    .containsExactly(rising.get(from));
        }
    }
}
