package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.Key;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One bucket with every document of the indexes, whatever the query finds. */
@WireName("Global")
public record GlobalAggregation() implements Aggregation.Shape {
    static GlobalAggregation parse(JsonNode body, boolean outermost) {
        Json.allow("global", body);
        if (!outermost) {
            throw Failure.invalid("[global] cannot be within another aggregation");
        }
        return new GlobalAggregation();
    }

    @Override
    public String type() {
        return "global";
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
