package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.NestedObjects;
import dev.shardlog.query.model.Key;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One bucket with the objects at a nested path that lie within those in hand, or in reverse, with those that these lie within.
 *
 * @param path empty for the documents
 */
@WireName("NestedBucket")
public record NestedAggregation(String path, boolean reverse) implements Aggregation.Shape {
    /** @param outer the path of the objects in hand */
    static NestedAggregation parse(AggregationParser parser, String kind, JsonNode body, String outer) {
        Json.allow(kind, body, "path");
        boolean reverse = !kind.equals("nested");
        String path = reverse && !body.has("path") ? "" : Json.scalar("path", body.path("path"));
        if (reverse && outer.isEmpty()) {
            throw Failure.invalid("[reverse_nested] must be within a [nested]");
        }
        if (reverse
                ? !outer.equals(path) && !NestedObjects.liesWithin(outer, path)
                : !NestedObjects.liesWithin(path, outer)) {
            throw Failure.invalid("[" + kind + "] cannot lead from [" + outer + "] to [" + path
                    + "]; go by way of a [reverse_nested] to the documents");
        }
        if (parser.mappings().stream()
                .anyMatch(mapping -> mapping.fields().containsKey(path) && !mapping.isNested(path))) {
            throw Failure.invalid("[" + path + "] is not of type [nested]");
        }
        return new NestedAggregation(path, reverse);
    }

    @Override
    public String type() {
        return reverse ? "reverse_nested" : "nested";
    }

    @Override
    public int mostBuckets() {
        return 1;
    }

    @Override
    public void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts) {
        MergedBucket sum = MergedBucket.byKey(parts).getOrDefault(Key.of(0), MergedBucket.NOTHING);
        if (reverse) {
            merger.fill(json, children, sum);
        } else {
            merger.fillNested(json, children, sum);
        }
    }
}
