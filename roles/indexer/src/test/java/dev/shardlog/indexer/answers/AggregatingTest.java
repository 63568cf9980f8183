package dev.shardlog.indexer.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class AggregatingTest {
    private final Rig rig = new Rig(1, 16, 6).startAll();
    private final Map<String, Long> counts = new TreeMap<>();

    /** The brands are so even that no indexer's commonest tell which are commonest in all. */
    AggregatingTest() {
        rig.create("shop", "{\"brand\": {\"type\": \"keyword\"}, \"n\": {\"type\": \"long\"}}");
        for (int n = 0; n < 3000; n++) {
            String brand = "b" + rig.world.random().nextInt(400);
            counts.merge(brand, 1L, Long::sum);
            rig.append(Write.upsert("shop", "" + n, "{\"brand\": \"%s\", \"n\": %d}".formatted(brand, n)));
        }
        rig.refresh("shop");
    }

    private JsonNode aggregate(String aggregation) {
        return rig.search("shop", ("{'size': 0, 'aggs': {'a': " + aggregation + "}}").replace('\'', '"'))
                .at("/aggregations/a");
    }

    @Test
    void theStatsOfABooleanHaveBooleans() {
        rig.appendAll(List.of(Write.upsert("shop", "a", "{\"on\":true}"), Write.upsert("shop", "b", "{\"on\":false}")));
        rig.refresh("shop");

        JsonNode stats = aggregate("{'stats': {'field': 'on'}}");

        assertThat(stats.get("min_as_string")).hasToString("false");
        assertThat(stats.get("avg_as_string")).hasToString("true");
        assertThat(aggregate("{'max': {'field': 'on'}}").get("value_as_string")).hasToString("\"true\"");
    }

    @Test
    void theCommonestTermsAreExactEvenWhenTheFirstRoundCannotTell() {
        JsonNode firstRoundOnly = aggregate("{'terms': {'field': 'brand', 'shard_size': 70}}");
        long bound = firstRoundOnly.get("doc_count_error_upper_bound").longValue();
        assertThat(bound).isPositive();
        firstRoundOnly
                .get("buckets")
                .forEach(bucket -> assertThat(counts.get(bucket.get("key").asString()))
                        .isBetween(
                                bucket.get("doc_count").longValue(),
                                bucket.get("doc_count").longValue() + bound));

        JsonNode terms = aggregate("{'terms': {'field': 'brand'}}");
        List<Map.Entry<String, Long>> expected = counts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(10)
                .toList();
        assertThat(terms.get("buckets")
                        .valueStream()
                        .map(bucket -> Map.entry(
                                bucket.get("key").asString(),
                                bucket.get("doc_count").longValue()))
                        .toList())
                .isEqualTo(expected);
        assertThat(terms.get("doc_count_error_upper_bound").longValue()).isZero();
        assertThat(terms.get("sum_other_doc_count").longValue())
                .isEqualTo(
                        3000 - expected.stream().mapToLong(Map.Entry::getValue).sum());
    }

    @Test
    void nestedBucketsAddUpAcrossIndexers() {
        JsonNode buckets = aggregate("""
                {'histogram': {'field': 'n', 'interval': 1000}, 'aggs': {
                  'middle': {'filter': {'range': {'n': {'gte': 1500, 'lt': 2010}}}, 'aggs': {'n': {'stats': {'field': 'n'}}}}}}""").get("buckets");

        assertThat(buckets.valueStream()
                        .map(bucket -> bucket.at("/middle/n").toString().replace('"', '\'')))
                .containsExactly(
                        "{'count':0,'min':null,'max':null,'avg':null,'sum':0.0}",
                        "{'count':500,'min':1500.0,'max':1999.0,'avg':1749.5,'sum':874750.0}",
                        "{'count':10,'min':2000.0,'max':2009.0,'avg':2004.5,'sum':20045.0}");
    }

    @Test
    void tooManyBucketsAreRefusedWhereverTheyArise() {
        for (String aggregation : List.of(
                "{'histogram': {'field': 'n', 'interval': 1e-300}}",
                "{'histogram': {'field': 'n', 'interval': 1e-320}}",
                "{'histogram': {'field': 'n', 'interval': 1, 'extended_bounds': {'min': -1e300, 'max': 1e300}}}",
                "{'terms': {'field': 'n', 'size': 3000}, 'aggs': {'b': {'terms': {'field': 'brand', 'size': 400, 'min_doc_count': 0}}}}")) {
            assertThatThrownBy(() -> aggregate(aggregation), "%s", aggregation)
                    .hasMessageContaining("more than 65535 buckets");
        }
    }
}
