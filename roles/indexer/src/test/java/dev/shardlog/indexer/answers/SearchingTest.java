package dev.shardlog.indexer.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Model;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.aggregations.TermsAggregation;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.TieOrder;
import dev.shardlog.runtime.Failure;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SearchingTest {
    private record Case(String json, Predicate<JsonNode> matches) {}

    @Test
    void randomQueriesMatchWhatBruteForceMatches() {
        Rig rig = new Rig(1, 6, 3).startAll();
        rig.create("shop", Model.PROPERTIES);
        RandomGenerator random = rig.world.random();
        for (int i = 0; i < 3000; i++) {
            rig.append(Model.randomWrite("shop", random, 300));
        }
        rig.refresh("shop");
        int selective = 0;
        for (int i = 0; i < 300; i++) {
            Case query = randomQuery(random, 2);
            List<String> expected = rig.model.documents.keySet().stream()
                    .filter(id ->
                            query.matches().test(rig.model.documents.get(id).source()))
                    .toList();
            JsonNode hits = rig.search("shop", "{\"size\":500,\"query\":" + query.json() + "}")
                    .get("hits");
            assertThat(hits.findValuesAsString("_id")).as(query.json()).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(hits.findValues("_score").stream()
                            .map(score -> -score.doubleValue())
                            .toList())
                    .isSorted();
            assertThat(hits.at("/total/value").intValue()).isEqualTo(expected.size());
            assertThat(rig.count("shop", query.json())).isEqualTo(expected.size());
            selective += expected.isEmpty() || expected.size() == rig.model.documents.size() ? 0 : 1;
        }
        assertThat(selective).isGreaterThan(150);
    }

    @Test
    void anIndexerThatHoldsMoreThanItsShareOfTheBestHitsIsAskedForAll() {
        Rig rig = new Rig(1, 8, 16).startAll();
        rig.create("shop", "{\"rank\":{\"type\":\"long\"}}");
        List<String> best = new ArrayList<>();
        for (int i = 0; i < 400; i++) {
            boolean lucky = Write.shardOf("shop", "p" + i, 8) == 3;
            rig.append(Write.upsert("shop", "p" + i, "{\"rank\":" + (lucky ? i : 1000 + i) + "}"));
            if (lucky) {
                best.add("p" + i);
            }
        }
        rig.refresh("shop");
        assertThat(rig.search("shop", "{\"size\":20,\"sort\":[\"rank\"]}").findValuesAsString("_id"))
                .isEqualTo(best.subList(0, 20));

        List<String> tied = new ArrayList<>();
        for (int from = 0; from < 60; from += 6) {
            tied.addAll(rig.search("shop", "{\"size\":6,\"from\":" + from + "}").findValuesAsString("_id"));
        }
        assertThat(tied)
                .isEqualTo(IntStream.range(0, 400)
                        .mapToObj(i -> "p" + i)
                        .sorted(TieOrder::compare)
                        .limit(60)
                        .toList());
    }

    private static Case randomQuery(RandomGenerator random, int depth) {
        String word = Model.WORDS.get(random.nextInt(Model.WORDS.size()));
        String other = Model.WORDS.get(random.nextInt(Model.WORDS.size()));
        BigDecimal bound = BigDecimal.valueOf(random.nextInt(-8, 60) * 25L, 2);
        boolean flip = random.nextBoolean();
        return switch (random.nextInt(depth == 0 ? 5 : 8)) {
            case 0 ->
                new Case(
                        "{\"match\":{\"title\":{\"query\":\"%s-%s\",\"operator\":\"%s\"}}}"
                                .formatted(word, other, flip ? "AND" : "or"),
                        doc -> flip ? says(doc, word) && says(doc, other) : says(doc, word) || says(doc, other));
            case 1 ->
                new Case(
                        "{\"term\":{\"tags\":\"" + word + "\"}}",
                        doc -> doc.path("tags").toString().contains(word));
            case 2 -> compare(flip ? "stock" : "price", random, bound);
            case 3 -> compare("size.w", random, bound);
            case 4 ->
                new Case(
                        "{\"term\":{\"stock\":" + bound + "}}",
                        doc -> doc.hasNonNull("stock")
                                && doc.get("stock").decimalValue().compareTo(bound) == 0);
            default -> randomBool(random, depth);
        };
    }

    private static Case compare(String path, RandomGenerator random, BigDecimal bound) {
        String operator = List.of("gt", "gte", "lt", "lte").get(random.nextInt(4));
        return new Case("{\"range\":{\"%s\":{\"%s\":%s}}}".formatted(path, operator, bound), doc -> {
            JsonNode value = doc.at("/" + path.replace('.', '/'));
            int order = value.isNumber() ? value.decimalValue().compareTo(bound) : 0;
            return value.isNumber() && (order == 0 ? operator.endsWith("e") : order > 0 == operator.startsWith("g"));
        });
    }

    private static Case randomBool(RandomGenerator random, int depth) {
        Map<String, List<Case>> clauses = new TreeMap<>();
        for (String occur : List.of("must", "filter", "should", "must_not")) {
            clauses.put(
                    occur,
                    Stream.generate(() -> randomQuery(random, depth - 1))
                            .limit(random.nextInt(occur.equals("should") ? 3 : 2))
                            .toList());
        }
        String json = clauses.entrySet().stream()
                .map(entry -> "\"" + entry.getKey() + "\":"
                        + entry.getValue().stream().map(Case::json).toList())
                .collect(Collectors.joining(",", "{\"bool\":{", "}}"));
        List<Case> required = Stream.concat(clauses.get("must").stream(), clauses.get("filter").stream())
                .toList();
        return new Case(json, doc -> {
            Predicate<Case> matches = clause -> clause.matches().test(doc);
            return required.stream().allMatch(matches)
                    && clauses.get("must_not").stream().noneMatch(matches)
                    && (!required.isEmpty()
                            || clauses.get("should").isEmpty()
                            || clauses.get("should").stream().anyMatch(matches));
        });
    }

    private static boolean says(JsonNode doc, String word) {
        return doc.path("title").toString().toLowerCase(Locale.ROOT).contains(word);
    }

    @Test
    void pagesAndTotalsSpanReplicaSets() {
        Rig rig = new Rig(1, 8, 4).startAll();
        IntStream.range(0, 30).forEach(n -> rig.append(Write.upsert("shop", "" + n, "{\"n\":" + n + "}")));
        rig.refresh("shop");
        String byN = IntStream.range(0, 30)
                .mapToObj(n -> "{\"term\":{\"n\":{\"value\":%d,\"boost\":%d}}}".formatted(n, n + 1))
                .collect(Collectors.joining(",", "\"query\":{\"bool\":{\"should\":[", "]}}"));
        JsonNode hits = rig.search(
                        "shop", "{\"from\":2,\"size\":3,\"track_total_hits\":20,\"_source\":false," + byN + "}")
                .get("hits");
        assertThat(hits.findValuesAsString("_id")).containsExactly("27", "26", "25");
        assertThat(hits.get("total").toString()).isEqualTo("{\"value\":20,\"relation\":\"gte\"}");
        assertThat(hits.get("max_score").doubleValue()).isEqualTo(30);
        assertThat(hits.findValues("_source")).isEmpty();
    }

    @Test
    void aQueryThatLuceneRefusesIsInvalidAndStopsNothing() {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.append(Write.upsert("shop", "a", "{\"t\":\"w1\"}"));
        rig.refresh("shop");
        String words = IntStream.range(0, 2000).mapToObj(n -> "w" + n).collect(Collectors.joining(" "));
        for (String query : List.of(
                "{\"match\":{\"t\":\"" + words + "\"}}",
                "{\"range\":{\"t\":{\"gte\":\"" + "x".repeat(100_000) + "\"}}}",
                "{\"bool\":{\"boost\":1e38,\"must\":{\"match_all\":{\"boost\":1e38}}}}")) {
            assertThatThrownBy(() -> rig.search("shop", "{\"query\":" + query + "}"), "%.30s", query)
                    .isInstanceOfSatisfying(
                            Failure.class, it -> assertThat(it.kind()).isEqualTo(Failure.Kind.INVALID));
        }
        assertThat(rig.count("shop", "{\"match\":{\"t\":\"W1\"}}")).isOne();
    }

    @Test
    void aBoolOfOnlyExclusionsIgnoresItsMinimum() {
        Rig shop = new Rig(1, 1, 1).startAll();
        shop.append(Write.upsert("shop", "desk", "{\"in_stock\":true}"));
        shop.append(Write.upsert("shop", "lamp", "{\"in_stock\":false}"));
        shop.refresh("shop");
        assertThat(shop.count("shop", """
                        {"bool": {"should": [], "must_not": [{"term": {"in_stock": false}}], "minimum_should_match": 1}}""")).as("as in OpenSearch").isOne();
    }

    private static Rig shopOf(String properties, String... products) {
        Rig shop = new Rig(1, 1, 1).startAll();
        shop.create("shop", properties.replace('\'', '"'));
        for (int n = 0; n < products.length; n++) {
            shop.append(Write.upsert("shop", "" + n, products[n].replace('\'', '"')));
        }
        shop.refresh("shop");
        return shop;
    }

    private static JsonNode ask(Rig shop, String search) {
        return shop.search("shop", search.replace('\'', '"'));
    }

    @Test
    void whatFormsAndScriptsSendMeansWhatItDoesInOpenSearch() {
        Rig shop = shopOf("{'stars':{'type':'long'}}", "{'stars':4,'title':'oak'}", "{'sale':false}", "{'sale':true}");

        assertThat(ask(shop, "{'aggs':{'a':{'avg':{'field':'stars','missing':2.5}}}}")
                        .at("/aggregations/a/value")
                        .doubleValue())
                .isEqualTo(3);
        assertThat(ask(shop, "{'query':{'multi_match':{'query':''}}}").at("/hits/hits"))
                .isEmpty();
        assertThat(ask(shop, "{'query':{'multi_match':{'query':'oak','fields':['title^5','title^2']}}}")
                        .get("hits"))
                .isEqualTo(ask(shop, "{'query':{'multi_match':{'query':'oak','fields':['title^2']}}}")
                        .get("hits"));
        assertThat(ask(shop, "{'query':{'multi_match':{'query':'oak','fields':['*^2']}}}")
                        .at("/hits/hits"))
                .hasSize(1);
        assertThat(ask(shop, "{'sort':['stars','_id'],'search_after':[9223372036854776000,'1']}")
                        .findValuesAsString("_id"))
                .containsExactly("2");
    }

    @Test
    void threeFacetsWithinEachOtherAreNotRefusedForTheirSpareBuckets() {
        String values = IntStream.range(0, 45).mapToObj(n -> "'v" + n + "'").collect(Collectors.joining(",", "[", "]"));
        Rig shop = shopOf("{'a':{'type':'keyword'}}", "{'a':" + values + "}");
        String terms = "'aggs':{'t':{'terms':{'field':'a'}";

        JsonNode reply = ask(shop, "{" + terms + "," + terms + "," + terms + "}}}}}}}");

        assertThat(reply.get("aggregations").findValues("doc_count")).hasSize(1110);
    }

    @Test
    void aGenerousInnerSizeCostsTheOuterFacetNoSpareBuckets() {
        Rig shop = new Rig(1, 2, 2, 1, 2).startAll();
        shop.create("shop", "{\"a\":{\"type\":\"keyword\"}}");
        IntStream.range(0, 40).forEach(n -> shop.append(Write.upsert("shop", "" + n, "{\"a\":\"v" + n + "\"}")));
        shop.refresh("shop");
        AtomicInteger rounds = new AtomicInteger();
        shop.world.wires().drop(message -> {
            if (!message.answer()
                    && message.request() instanceof IndexerMessages.SearchPartitions asked
                    && asked.search().aggregations().stream()
                            .anyMatch(each ->
                                    each.shape() instanceof TermsAggregation terms && terms.candidates() == 20_000)) {
                rounds.incrementAndGet();
            }
            return false;
        });

        ask(shop, "{'aggs':{'t':{'terms':{'field':'a'},'aggs':{'u':{'terms':{'field':'a','size':10000}}}}}}");

        assertThat(rounds).as("the first round settles it").hasValue(0);
    }
}
