package dev.shardlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.SearchKind;
import dev.shardlog.client.api.ApiJson;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.DoublePredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class RetailCatalogTest {
    private static final int PRODUCTS = 30_000;
    private static final Scenario.Size SMALL = new Scenario.Size(200, 0, 200, 200);
    private static final Scenario.Size USUAL = new Scenario.Size(1500, 0.6, 200, 65536);

    private final RandomGenerator random = new SplittableRandom(1);
    private final Catalog catalog = new RetailCatalog(1, PRODUCTS, 0.3, false, null);

    @ParameterizedTest
    @EnumSource(names = {"TEXT", "FACETS"})
    void wordsMatchTheirShareOfTheTitles(SearchKind kind) {
        Map<String, BitSet> titles = postings(products(SMALL, PRODUCTS), "title");
        double[] percents = searches(kind)
                .mapToDouble(search -> {
                    List<String> words = words(search.at("/query/match/title"));
                    assertThat(words).doesNotHaveDuplicates().hasSizeBetween(1, 8);
                    BitSet found = new BitSet();
                    words.forEach(word -> found.or(titles.getOrDefault(word, new BitSet())));
                    return 100.0 * found.cardinality() / PRODUCTS;
                })
                .sorted()
                .toArray();
        assertThat(Arrays.stream(percents).average().orElseThrow()).isCloseTo(6.8, withinPercentage(5));
        assertThat(percents[percents.length * 99 / 100]).isCloseTo(32, withinPercentage(10));
    }

    @ParameterizedTest
    @CsvSource({
        "FILTER, category, 0.036",
        "FILTER, department, 1.7",
        "SORTED, category, 0.19",
        "SORTED, department, 8.9"
    })
    void filtersMatchTheirShareOfTheCatalog(SearchKind kind, String field, double percent) {
        List<ObjectNode> products = products(SMALL, PRODUCTS);
        Map<String, BitSet> members = postings(products, field);
        double[] prices = numbers(products, "price");
        double[] stocks = numbers(products, "stock");
        double[] percents = searches(kind)
                .map(search -> search.at("/query/bool/filter"))
                .filter(clauses -> clauses.at("/0/term").has(field))
                .mapToDouble(clauses -> {
                    DoublePredicate stock = range(clauses.at("/1/range/stock"));
                    DoublePredicate price = range(clauses.at("/2/range/price"));
                    BitSet some =
                            members.getOrDefault(clauses.at("/0/term/" + field).asString(), new BitSet());
                    long found = some.stream()
                            .filter(i -> stock.test(stocks[i]) && price.test(prices[i]))
                            .count();
                    return 100.0 * (double) found / PRODUCTS;
                })
                .toArray();
        assertThat(percents.length).isCloseTo(field.equals("category") ? 18_000 : 2_000, within(150));
        assertThat(Arrays.stream(percents).average().orElseThrow()).isCloseTo(percent, withinPercentage(10));
    }

    @Test
    void theSameShareStaysInStockUnderAddsAlone() {
        double[] stocks = numbers(products(SMALL, PRODUCTS), "stock");
        for (int round = 0; round < 100; round++) {
            assertThat((double) Arrays.stream(stocks).filter(stock -> stock > 0).count() / PRODUCTS)
                    .isCloseTo(0.85, within(0.01));
            Arrays.setAll(stocks, product -> stocks[product] + catalog.stockChange(product, random));
        }
    }

    @Test
    void theGivenShareOfUpsertsRepeatsTheText() {
        List<ObjectNode> before = products(USUAL, 3_000);
        List<ObjectNode> after = products(USUAL, 3_000);
        assertThat(after).noneMatch(before::contains);
        Stream.concat(before.stream(), after.stream())
                .forEach(product -> product.remove(List.of("price", "priced_at", "availability", "stock")));
        assertThat(IntStream.range(0, 3_000)
                        .filter(i -> before.get(i).equals(after.get(i)))
                        .count())
                .isBetween(820L, 980L);
    }

    @Test
    void writesHaveTheirFieldsAndSizes() {
        int[] sizes = IntStream.range(0, 5_000)
                .map(product -> catalog.document(product, USUAL, random).length)
                .sorted()
                .toArray();
        assertThat(sizes[2_500]).isCloseTo(1500, withinPercentage(3));
        byte[] bytes = catalog.priceChange(0, 120, random);
        assertThat(bytes).hasSize(120);
        JsonNode change = ApiJson.MAPPER.readTree(bytes);
        assertThat(change.propertyNames()).containsExactly("price", "priced_at", "availability", "note");
        assertThat(Instant.parse(change.path("priced_at").asString())).isAfter(Instant.EPOCH);
    }

    @Test
    void productsHaveThreeToEightTagsOnlyForShopQueries() {
        assertThat(products(USUAL, 100)).noneMatch(product -> product.has("tags"));
        Catalog tagged = new RetailCatalog(1, PRODUCTS, 0.3, true, null);
        assertThat(IntStream.range(0, 500)
                        .mapToObj(product -> ApiJson.MAPPER.readTree(tagged.document(product, USUAL, random)))
                        .map(product ->
                                product.path("tags").valueStream().distinct().count())
                        .distinct())
                .containsExactlyInAnyOrder(3L, 4L, 5L, 6L, 7L, 8L);
    }

    @Test
    void ranksAreDrawnByTheirWeightsAndSpelledApart() {
        Zipf zipf = new Zipf(30, 1);
        int[] counts = new int[30];
        IntStream.range(0, 3_995_000).forEach(draw -> counts[zipf.draw(random)]++);
        for (int rank = 0; rank < counts.length; rank++) {
            assertThat(counts[rank]).isCloseTo(1_000_000 / (rank + 1), withinPercentage(2));
        }
        assertThat(IntStream.range(0, 500_000).mapToObj(Words::spell).distinct().count())
                .isEqualTo(500_000);
    }

    private List<ObjectNode> products(Scenario.Size size, int count) {
        return IntStream.range(0, count)
                .mapToObj(product -> (ObjectNode) ApiJson.MAPPER.readTree(catalog.document(product, size, random)))
                .toList();
    }

    private Stream<JsonNode> searches(SearchKind kind) {
        return Stream.generate(() -> ApiJson.MAPPER.readTree(catalog.search(kind, random)))
                .limit(20_000);
    }

    private static Map<String, BitSet> postings(List<ObjectNode> products, String field) {
        Map<String, BitSet> postings = new HashMap<>();
        for (int i = 0; i < products.size(); i++) {
            for (String word : words(products.get(i).path(field))) {
                postings.computeIfAbsent(word, absent -> new BitSet(0)).set(i);
            }
        }
        return postings;
    }

    private static List<String> words(JsonNode text) {
        return List.of(text.asString().split(" ", -1));
    }

    private static double[] numbers(List<ObjectNode> products, String field) {
        return products.stream()
                .mapToDouble(product -> product.path(field).asDouble())
                .toArray();
    }

    private static DoublePredicate range(JsonNode ends) {
        double above = ends.path("gt").asDouble(-1e9);
        double least = ends.path("gte").asDouble(-1e9);
        double most = ends.path("lte").asDouble(1e9);
        return value -> value > above && value >= least && value <= most;
    }
}
