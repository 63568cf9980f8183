package dev.shardlog.indexer.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.aggregations.TermsAggregation;
import dev.shardlog.query.messages.IndexerMessages.SearchPartitions;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.model.Key;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The second round of a facet, on four partitions that each return 52 buckets at first. */
class RecountTest {
    private static final String TOP_BRAND =
            "{\"track_total_hits\":true,\"size\":0,\"aggs\":{\"a\":{\"terms\":{\"field\":\"brand\",\"size\":1}}}}";

    private final Rig rig = new Rig(1, 4, 4, 1, 4).startAll();
    private final List<SearchPartitions> sent = new ArrayList<>();
    private int ids;

    RecountTest() {
        rig.create("shop", "{\"brand\":{\"type\":\"keyword\"},\"n\":{\"type\":\"long\"}}");
        var _ = rig.world.wires().drop(message -> {
            if (!message.answer() && message.request() instanceof SearchPartitions search) {
                sent.add(search);
            }
            return false;
        });
    }

    private void add(int shard, String brand, int count) {
        for (int added = 0; added < count; ids++) {
            if (Write.shardOf("shop", "" + ids, 4) == shard) {
                rig.append(Write.upsert("shop", "" + ids, "{\"brand\":[\"" + brand + "\"]}"));
                added++;
            }
        }
    }

    /** The best brand has 42, but the third partition leaves its 2 out, and the fourth has none. */
    private void fillWithOneBrandInDoubt() {
        for (int shard = 0; shard < 4; shard++) {
            for (int brand = 0; brand < 60; brand++) {
                add(shard, shard + "-" + brand, 3);
            }
        }
        add(0, "best", 20);
        add(1, "best", 20);
        add(2, "best", 2);
        rig.refresh("shop");
    }

    private static TermsAggregation termsOf(SearchPartitions search) {
        return (TermsAggregation) search.search().aggregations().getFirst().shape();
    }

    @Test
    void onlyThePartitionsThatLackAValueAreAskedAndOnlyForIt() {
        fillWithOneBrandInDoubt();

        JsonNode terms = rig.search("shop", TOP_BRAND).at("/aggregations/a");

        assertThat(terms)
                .hasToString("{\"doc_count_error_upper_bound\":0,\"sum_other_doc_count\":720,"
                        + "\"buckets\":[{\"key\":\"best\",\"doc_count\":42}]}");
        assertThat(sent.subList(4, sent.size())).hasSize(2).allSatisfy(again -> {
            assertThat(termsOf(again).sought()).containsExactly(Key.of("best"));
            assertThat(termsOf(again).candidates()).isEqualTo(52);
        });
    }

    @Test
    void aFacetWithinABucketThatAPartitionLeftOutDoesNotClaimToBeExact() {
        fillWithOneBrandInDoubt();
        String search =
                "{'aggs':{'a':{'terms':{'field':'brand','size':1,'shard_size':1},'aggs':{'b':{'terms':{'field':'brand'}}}}}}";

        JsonNode inner = rig.search("shop", search.replace('\'', '"')).at("/aggregations/a/buckets/0/b");

        assertThat(inner.at("/buckets/0/doc_count").intValue()).isEqualTo(40);
        assertThat(inner.get("doc_count_error_upper_bound").intValue()).isEqualTo(6);
    }

    @Test
    void theBoundOfAFacetOfNestedObjectsCountsObjects() {
        rig.create(
                "sizes",
                "{\"brand\":{\"type\":\"keyword\"},\"parts\":{\"type\":\"nested\",\"properties\":{\"n\":{\"type\":\"long\"}}}}");
        String parts = String.join(",", Collections.nCopies(50, "{\"n\":1}"));
        int[] written = new int[4];
        for (int id = 0; Arrays.stream(written).anyMatch(count -> count < 5); id++) {
            int shard = Write.delete("sizes", "" + id).shard(4);
            if (written[shard] < 5) {
                // The first shard's commonest brand is another.
                String brand = shard == 0 && written[shard] < 3 ? "local" : "best";
                rig.append(Write.upsert("sizes", "" + id, "{\"brand\":\"" + brand + "\",\"parts\":[" + parts + "]}"));
                written[shard]++;
            }
        }
        rig.refresh("sizes");
        String search = "{'aggs':{'a':{'terms':{'field':'brand','size':1,'shard_size':1},"
                + "'aggs':{'p':{'nested':{'path':'parts'},'aggs':{'b':{'terms':{'field':'parts.n'}}}}}}}}";

        JsonNode inner = rig.search("sizes", search.replace('\'', '"')).at("/aggregations/a/buckets/0/p/b");

        assertThat(inner.at("/buckets/0/doc_count").longValue()).isEqualTo(15 * 50);
        assertThat(inner.get("doc_count_error_upper_bound").longValue()).isGreaterThanOrEqualTo(2 * 50);
    }

    @Test
    void theLeastLongIsAGroupOfItsOwn() {
        rig.create("families", "{\"family\":{\"type\":\"long\"},\"rank\":{\"type\":\"long\"}}");
        for (int rank = 0; rank < 60; rank++) {
            String family = List.of("null", "" + Long.MIN_VALUE, "7").get(rank / 20);
            rig.append(Write.upsert("families", "" + rank, "{\"rank\":" + rank + ",\"family\":" + family + "}"));
        }
        rig.refresh("families");
        String search = "{'sort':['rank'],'collapse':{'field':'family','inner_hits':{'name':'all'}}}";

        assertThat(rig.search("families", search.replace('\'', '"')).at("/hits/hits"))
                .extracting(hit -> hit.get("_id").asString() + " " + hit.at("/fields/family/0") + " "
                        + hit.at("/inner_hits/all/hits/total/value"))
                .containsExactly("0  20", "20 " + Long.MIN_VALUE + " 20", "40 7 20");
    }

    @Test
    void aValueThatComesIntoDoubtBetweenTheRoundsIsSettledToo() {
        fillWithOneBrandInDoubt();
        Wires.Rule recounts = rig.world
                .wires()
                .hold(message -> message.request() instanceof SearchPartitions search
                        && !termsOf(search).sought().isEmpty());
        CompletableFuture<JsonReply> reply =
                rig.client.searching().search("shop", SearchParameters.NONE, TOP_BRAND.getBytes(UTF_8));
        rig.world.runUntil(Duration.ofSeconds(5), "the second round", () -> recounts.hits() == 2);

        add(2, "0-9", 50);
        rig.refresh("shop");
        recounts.lift();

        JsonNode answer = rig.await(reply);
        assertThat(answer.at("/hits/total/value").intValue()).isEqualTo(812);
        assertThat(answer.at("/aggregations/a"))
                .hasToString("{\"doc_count_error_upper_bound\":0,\"sum_other_doc_count\":759,"
                        + "\"buckets\":[{\"key\":\"0-9\",\"doc_count\":53}]}");
    }

    /** Its recount would ask every facet of the search for all its buckets, which may be refused as too many. */
    @Test
    void aFacetOfFewValuesWithinAFilterNeedsNoRecountHoweverUnlikeThePartitionsAre() {
        for (int shard = 0; shard < 4; shard++) {
            add(shard, "only-" + shard, 200);
            add(shard, "best", 60);
        }
        rig.refresh("shop");
        String search =
                "{'size':0,'aggs':{'a':{'filter':{'match_all':{}},'aggs':{'b':{'terms':{'field':'brand','size':1}}}}}}";

        assertThat(rig.search("shop", search.replace('\'', '"')).at("/aggregations/a/b"))
                .hasToString("{\"doc_count_error_upper_bound\":0,\"sum_other_doc_count\":800,"
                        + "\"buckets\":[{\"key\":\"best\",\"doc_count\":240}]}");
        assertThat(sent).hasSize(4);
    }

    @Test
    void facetsWithMoreValuesInDoubtThanAReplyMayHaveAreExact() {
        for (int shard = 0; shard < 4; shard++) {
            add(shard, "the best", 1);
        }
        for (int first = 0; first < 17_000; first += 100) {
            add(
                    0,
                    IntStream.range(first, first + 100)
                            .mapToObj(each -> "b" + each)
                            .collect(Collectors.joining("\",\"")),
                    1);
        }
        rig.refresh("shop");
        String facets = IntStream.range(0, 4)
                .mapToObj(name -> "'" + name + "':{'terms':{'field':'brand','size':4}}")
                .collect(Collectors.joining(","));

        JsonNode answer = rig.search("shop", ("{'size':0,'aggs':{" + facets + "}}").replace('\'', '"'));

        assertThat(answer.get("aggregations")).hasSize(4).allSatisfy(facet -> {
            assertThat(facet.get("doc_count_error_upper_bound").intValue()).isZero();
            assertThat(facet.at("/buckets/0")).hasToString("{\"key\":\"the best\",\"doc_count\":4}");
        });
    }

    @Test
    void unevenBrandsAreExactForMatchesOfEverySize() {
        List<String> brands = new ArrayList<>();
        for (int n = 0; n < 6000; n++) {
            brands.add("b" + (int) (10 * Math.pow(500, rig.world.random().nextDouble())));
            rig.append(Write.upsert("shop", "" + n, "{\"brand\":\"" + brands.getLast() + "\",\"n\":" + n + "}"));
        }
        rig.refresh("shop");

        for (int matches = 200; matches <= 6000; matches += 200) {
            Map<String, Long> counts = new TreeMap<>();
            brands.subList(0, matches).forEach(brand -> counts.merge(brand, 1L, Long::sum));
            JsonNode answer = rig.search(
                    "shop",
                    "{\"query\":{\"range\":{\"n\":{\"lt\":" + matches + "}}},\"size\":20,\"sort\":[\"n\"],"
                            + "\"aggs\":{\"a\":{\"terms\":{\"field\":\"brand\"}}}}");
            assertThat(answer.at("/aggregations/a/buckets")
                            .valueStream()
                            .map(bucket -> Map.entry(
                                    bucket.get("key").asString(),
                                    bucket.get("doc_count").longValue())))
                    .containsExactlyElementsOf(counts.entrySet().stream()
                            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                            .limit(10)
                            .toList());
            assertThat(answer.at("/aggregations/a/doc_count_error_upper_bound").longValue())
                    .isZero();
            assertThat(answer.at("/hits/hits").findValues("n")).hasSize(20);
        }
        assertThat(sent).anyMatch(search -> !termsOf(search).sought().isEmpty());
    }
}
