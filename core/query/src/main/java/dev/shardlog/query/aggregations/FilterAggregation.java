package dev.shardlog.query.aggregations;

import dev.shardlog.query.model.Key;
import dev.shardlog.runtime.WireName;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** One bucket, for the query in this slot of {@link AggregationParser#filters}. */
@WireName("Filter")
public record FilterAggregation(int slot) implements Aggregation.Shape {
    @Override
    public String type() {
        return "filter";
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
