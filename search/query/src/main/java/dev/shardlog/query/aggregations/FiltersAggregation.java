package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.Key;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A bucket for each of several queries, with its place in the list as its key.
 *
 * @param slots of the queries, among {@link AggregationParser#filters}
 * @param names empty if the buckets are listed without
 */
@WireName("Filters")
public record FiltersAggregation(List<Integer> slots, List<String> names) implements Aggregation.Shape {
    static FiltersAggregation parse(AggregationParser parser, JsonNode body) {
        Json.allow("filters", body, "filters", "other_bucket", "other_bucket_key");
        JsonNode given = body.path("filters");
        if (given.isEmpty()) {
            throw Failure.invalid("[filters] needs an object or an array with at least one query");
        }
        List<String> names = new ArrayList<>(new TreeSet<>(given.propertyNames()));
        List<JsonNode> queries = new ArrayList<>(
                given.isArray()
                        ? given.values()
                        : names.stream().map(given::get).toList());
        if (Json.flag(body, "other_bucket", body.has("other_bucket_key"))) {
            queries.add(FilterAggregation.noneOf(queries));
            names.add(
                    body.has("other_bucket_key")
                            ? Json.memberName("other_bucket_key", body.get("other_bucket_key"))
                            : "_other_");
        }
        return new FiltersAggregation(
                queries.stream().map(parser::slotFor).toList(), given.isArray() ? List.of() : names);
    }

    @Override
    public String type() {
        return "filters";
    }

    @Override
    public int mostBuckets() {
        return slots.size();
    }

    @Override
    public void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts) {
        Map<Key, MergedBucket> sums = MergedBucket.byKey(parts);
        JsonNode list = names.isEmpty() ? json.putArray("buckets") : json.putObject("buckets");
        for (int i = 0; i < slots.size(); i++) {
            String name = names.isEmpty() ? "" : names.get(i);
            merger.countText(name);
            merger.fill(
                    AggregationMerger.addBucket(list, name),
                    children,
                    sums.getOrDefault(Key.of(i), MergedBucket.NOTHING));
        }
    }
}
