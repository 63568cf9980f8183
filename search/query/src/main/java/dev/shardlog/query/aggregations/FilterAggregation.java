package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.Key;
import dev.shardlog.runtime.WireName;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One bucket, for the query in this slot of {@link AggregationParser#filters}. */
@WireName("Filter")
public record FilterAggregation(int slot, String type) implements Aggregation.Shape {
    public FilterAggregation(int slot) {
        this(slot, "filter");
    }

    /** Reads a {@code missing}: the documents that lack a field. */
    static FilterAggregation parseMissing(AggregationParser parser, JsonNode body) {
        Json.allow("missing", body, "field");
        ObjectNode exists = Json.object();
        exists.putObject("exists").put("field", parser.columnOf(body).path());
        return new FilterAggregation(parser.slotFor(noneOf(List.of(exists))), "missing");
    }

    static JsonNode noneOf(List<JsonNode> queries) {
        ObjectNode query = Json.object();
        query.putObject("bool").putArray("must_not").addAll(queries);
        return query;
    }

    @Override
    public int mostBuckets() {
        return 1;
    }

    @Override
    public void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts) {
        merger.fill(json, children, MergedBucket.byKey(parts).getOrDefault(Key.of(0), MergedBucket.NOTHING));
    }
}
