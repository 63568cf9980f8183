package dev.shardlog.indexer.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A facet counts what the filter that a click on it sends will find. */
class FacetEdgesTest {
    private static final int VALUES = 40;

    private final Rig rig = new Rig(1, 4, 4).startAll();

    private List<String> fill(String index, String type, String first, String step) {
        rig.create(index, "{\"v\":{\"type\":\"" + type + "\"}}");
        List<String> values = IntStream.range(0, VALUES)
                .mapToObj(n -> new BigDecimal(step)
                        .multiply(BigDecimal.valueOf(n))
                        .add(new BigDecimal(first))
                        .toPlainString())
                .toList();
        rig.appendAll(values.stream()
                .map(value -> Write.upsert(index, value, "{\"v\":" + value + "}"))
                .toList());
        rig.refresh(index);
        return values;
    }

    private JsonNode aggregate(String indexes, String aggregation) {
        return rig.search(indexes, ("{'size':0,'aggs':{'a':" + aggregation + "}}").replace('\'', '"'))
                .at("/aggregations/a");
    }

    private List<Integer> counts(String indexes, String aggregation) {
        return aggregate(indexes, aggregation).findValues("doc_count").stream()
                .map(JsonNode::intValue)
                .toList();
    }

    @ParameterizedTest
    @CsvSource({
        "float,19.8,0.01",
        "float,-2,0.1",
        "double,19.8,0.01",
        "double,-2,0.1",
        "byte,-20,1",
        "short,300,3",
        "integer,16777210,1",
        "long,9007199254740985,1",
        "long,9223372036854775768,1"
    })
    void aValueOnAnEdgeIsInTheRangeThatStartsThere(String type, String first, String step) {
        List<String> values = fill("shop", type, first, step);
        for (int below = 0; below < VALUES; below++) {
            String edge = values.get(below);
            assertThat(rig.count("shop", "{\"range\":{\"v\":{\"lt\":" + edge + "}}}"))
                    .isEqualTo(below);
            assertThat(counts("shop", "{'range':{'field':'v','ranges':[{'to':%s},{'from':%s}]}}".formatted(edge, edge)))
                    .as(edge)
                    .containsExactly(below, VALUES - below);
        }
        JsonNode terms = aggregate("shop", "{'terms':{'field':'v','size':100}}").get("buckets");
        assertThat(terms.valueStream().map(bucket -> rig.count("shop", "{\"term\":{\"v\":" + bucket.get("key") + "}}")))
                .hasSize(VALUES)
                .containsOnly(1L);
    }

    @ParameterizedTest
    @CsvSource({
        "float,19.8,0.01,0",
        "float,-2,0.1,0",
        "float,0.99,1,0.99",
        "double,19.8,0.01,0",
        "double,-2,0.1,0",
        "double,0.05,0.7,0.05",
        "integer,16777210,1,0"
    })
    void eachStepOfAHistogramStartsAtItsOwnValue(String type, String first, String step, String offset) {
        List<String> values = fill("shop", type, first, step);
        JsonNode histogram =
                aggregate("shop", "{'histogram':{'field':'v','interval':%s,'offset':%s}}".formatted(step, offset));
        assertThat(histogram.findValues("doc_count").stream().map(JsonNode::intValue))
                .containsOnly(1);
        assertThat(histogram.findValues("key").stream().map(JsonNode::doubleValue))
                .containsExactlyElementsOf(values.stream().map(Double::valueOf).toList());
    }

    @Test
    void aLongThatNoDoubleHoldsStaysBelowTheNextEdge() {
        fill("shop", "long", "999999999999999990", "1");
        assertThat(counts("shop", "{'histogram':{'field':'v','interval':1e17}}"))
                .containsExactly(10, 30);
    }

    @Test
    void eachIndexRoundsAnEdgeAsItRoundsItsValues() {
        fill("floats", "float", "19.8", "0.01");
        fill("doubles", "double", "19.8", "0.01");
        assertThat(counts(
                        "floats,doubles",
                        "{'range':{'field':'v','ranges':[{'to':19.99},{'from':19.99,'to':20.1},{'from':20.1}]}}"))
                .containsExactly(38, 22, 20);
        assertThat(counts("floats,doubles", "{'histogram':{'field':'v','interval':0.01}}"))
                .containsOnly(2);
    }

    @Test
    void facetsWorkWhileIndexersHoldNoDocument() {
        rig.create("shop", "{\"v\":{\"type\":\"double\"},\"k\":{\"type\":\"keyword\"}}");
        for (int documents = 0; documents < 2; documents++) {
            assertThat(counts("shop", "{'terms':{'field':'k','min_doc_count':0}}"))
                    .hasSize(documents);
            assertThat(counts("shop", "{'histogram':{'field':'v','interval':10}}"))
                    .hasSize(documents);
            assertThat(aggregate("shop", "{'stats':{'field':'v'}}").get("count").intValue())
                    .isEqualTo(documents);
            assertThat(
                            counts(
                                    "shop",
                                    "{'filter':{'term':{'k':'a'}},'aggs':{'r':{'range':{'field':'v','ranges':[{'to':9}]},'aggs':{'m':{'max':{'field':'v'}}}}}}"))
                    .containsExactly(documents, documents);
            rig.append(Write.upsert("shop", "1", "{\"v\":5,\"k\":\"a\"}"));
            rig.refresh("shop");
        }
    }
}
