package dev.shardlog.indexer.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A field that no mapping declared never changes a number. */
class NumbersTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void wholePricesAndFractionsFilterSortAndSumExactlyInAnyOrder(long seed) {
        Rig rig = new Rig(seed, 3, 1).startAll();
        List<String> prices = new ArrayList<>();
        IntStream.range(-20, 2000).forEach(n -> prices.add(n % 7 == 0 ? n + ".99" : Integer.toString(n)));
        Collections.shuffle(prices, new Random(seed));
        if (seed % 2 == 0) {
            prices.sort(Comparator.comparing(price -> price.contains(".") == (seed == 2)));
        }
        for (int i = 0; i < prices.size(); i++) {
            rig.append(Write.upsert("shop", prices.get(i), "{\"price\":" + prices.get(i) + "}"));
            if (i % 800 == 0) {
                rig.refresh("shop");
            }
        }
        rig.refresh("shop");
        prices.sort(Comparator.comparing(BigDecimal::new));

        String uncounted = "{\"track_total_hits\":false,\"size\":30,\"sort\":{\"price\":\"%s\"}%s}";
        assertThat(ids(rig.search("shop", uncounted.formatted("asc", "")))).isEqualTo(prices.subList(0, 30));
        assertThat(ids(rig.search("shop", uncounted.formatted("desc", ""))))
                .isEqualTo(prices.reversed().subList(0, 30));
        assertThat(ids(rig.search("shop", uncounted.formatted("asc", ",\"search_after\":[20]"))))
                .startsWith("21.99", "22");
        assertThat(rig.count("shop", "{\"range\":{\"price\":{\"gte\":20,\"lte\":28}}}"))
                .isEqualTo(8);
        assertThat(rig.count("shop", "{\"terms\":{\"price\":[21,21.99,22,22.0,22.5]}}"))
                .isEqualTo(2);
        assertThat(rig.count("shop", "{\"exists\":{\"field\":\"price\"}}")).isEqualTo(prices.size());
        assertThat(sum(rig, "shop"))
                .isCloseTo(
                        prices.stream()
                                .map(BigDecimal::new)
                                .reduce(BigDecimal.ZERO, BigDecimal::add)
                                .doubleValue(),
                        within(1e-6));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "24.99", "-1234567890123456789"})
    void longCodesMatchOnlyThemselvesWhateverCameFirst(String first) {
        Rig rig = new Rig(1, 1, 1).startAll();
        List<String> codes =
                List.of(first, "4006381333931", "4006381333932", "1234567890123456788", "1234567890123456789");
        codes.forEach(code -> rig.append(Write.upsert("shop", code, "{\"code\":" + code + "}")));
        rig.refresh("shop");

        for (String code : codes) {
            assertThat(ids(rig.search("shop", "{\"query\":{\"term\":{\"code\":" + code + "}}}")))
                    .containsExactly(code);
        }
        assertThat(rig.count("shop", "{\"range\":{\"code\":{\"gt\":1234567890123456788}}}"))
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'aggs':{'a':{'terms':{'field':'code'}}}",
                "'aggs':{'a':{'cardinality':{'field':'code'}}}",
                "'aggs':{'a':{'range':{'field':'code','ranges':[{'to':1234567890123456790}]}}}",
                "'aggs':{'a':{'histogram':{'field':'code','interval':1e18}}}",
                "'sort':'code'",
                "'collapse':{'field':'code'}",
                "'docvalue_fields':['code']"
            })
    void longCodesBesideAFractionAreNeverTakenForEachOther(String use) {
        Rig rig = codesBesideAFraction();

        assertThatThrownBy(() -> rig.search("shop", ("{" + use + "}").replace('\'', '"')))
                .hasMessageContaining("[code], which has both fractions and whole numbers beyond 2^53");
        assertThat(ids(rig.search("shop", ("{'query':{'range':{'code':{'lt':100}}}," + use + "}").replace('\'', '"'))))
                .containsExactly("24.99");
    }

    @Test
    void theyAreStillSummedAndShown() {
        JsonNode answer = codesBesideAFraction().search("shop", """
                {"query":{"term":{"code":1234567890123456789}},"fields":["code"],"aggs":{"all":{"sum":{"field":"code"}}}}""");

        assertThat(answer.at("/hits/hits/0/fields/code").toString()).isEqualTo("[1234567890123456789]");
        assertThat(answer.at("/aggregations/all/value").doubleValue()).isEqualTo((double) 1234567890123456789L);
    }

    private static Rig codesBesideAFraction() {
        Rig rig = new Rig(1, 1, 1).startAll();
        List.of("1234567890123456789", "1234567890123456790", "24.99")
                .forEach(code -> rig.append(Write.upsert("shop", code, "{\"code\":" + code + "}")));
        rig.refresh("shop");
        return rig;
    }

    @Test
    void aCodeThatNoLongHoldsIsTextIfItComesFirstAndIsNeverRounded() {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.append(Write.upsert("shop", "a", "{\"text\":9876543210987654321,\"number\":93e17}"));
        rig.append(Write.upsert("shop", "b", "{\"number\":9876543210987654321}"));
        rig.refresh("shop");

        assertThat(rig.count("shop", "{\"term\":{\"text\":9876543210987654321}}"))
                .isOne();
        assertThat(rig.count("shop", "{\"term\":{\"number\":9300000000000000000}}"))
                .isOne();
        assertThat(rig.count("shop", "{\"term\":{\"number\":9300000000000000001}}"))
                .isZero();
        assertThat(rig.document("shop", "b")).isNull();
    }

    @Test
    void indexesWhoseNumbersDifferInKindAreSearchedTogether() {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.create("p-float", "{\"price\":{\"type\":\"float\"}}");
        rig.create("p-long", "{\"price\":{\"type\":\"long\"}}");
        rig.append(Write.upsert("p-whole", "4", "{\"price\":24}"));
        rig.append(Write.upsert("p-real", "3", "{\"price\":23.25}"));
        rig.append(Write.upsert("p-long", "2", "{\"price\":\"23 \"}"));
        rig.append(Write.upsert("p-float", "1", "{\"price\":\" 0.5 \"}"));
        rig.refresh("p-*");

        assertThat(ids(rig.search("p-*", "{\"sort\":\"price\"}"))).containsExactly("1", "2", "3", "4");
        assertThat(sum(rig, "p-*")).isEqualTo(70.75);
    }

    @Test
    void theTypeThatADynamicNumberShowsMayBeDeclaredAgain() {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.append(Write.upsert("shop", "a", "{\"n\":1,\"price\":1.5}"));
        rig.refresh("shop");
        String shown = "{\"properties\":{\"n\":{\"type\":\"long\"},\"price\":{\"type\":\"double\"}}}";

        assertThat(rig.await(rig.indexes.mapping("shop")).at("/shop/mappings")).isEqualTo(Rig.JSON.readTree(shown));
        assertThat(rig.await(rig.indexes.extend("shop", shown.getBytes(UTF_8)))
                        .get("acknowledged")
                        .booleanValue())
                .isTrue();
    }

    private static List<String> ids(JsonNode answer) {
        return answer.at("/hits/hits")
                .valueStream()
                .map(hit -> hit.get("_id").asString())
                .toList();
    }

    private static double sum(Rig rig, String index) {
        return rig.search(index, "{\"size\":0,\"aggs\":{\"all\":{\"sum\":{\"field\":\"price\"}}}}")
                .at("/aggregations/all/value")
                .doubleValue();
    }

    @Test
    void aDecimalInAQueryStringKeepsItsSpellingOnTheIndexers() {
        Rig spelled = new Rig(1, 1, 1).startAll();
        spelled.create("codes", "{\"code\":{\"type\":\"keyword\"}}");
        spelled.append(Write.upsert("codes", "1", "{\"code\":\"1e2\"}"));
        spelled.refresh("codes");

        assertThat(spelled.count("codes", "{\"query_string\":{\"query\":1e2,\"fields\":[\"code\"]}}"))
                .isOne();
    }
}
