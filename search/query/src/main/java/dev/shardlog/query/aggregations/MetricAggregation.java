package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** @param statistic null for all of them */
@WireName("Metric")
public record MetricAggregation(
        SearchColumn column,
        @Nullable Key missing,
        @Nullable Statistic statistic) implements Aggregation.Shape {
    static MetricAggregation parse(
            AggregationParser parser, String kind, JsonNode body, @Nullable Statistic statistic) {
        Json.allow(kind, body, "field", "missing");
        SearchColumn column = statistic == Statistic.COUNT ? parser.columnOf(body) : parser.numbersOf(kind, body, true);
        return new MetricAggregation(column, AggregationParser.missingOf(column, body), statistic);
    }

    @Override
    public String type() {
        return statistic == null ? "stats" : statistic == Statistic.COUNT ? "value_count" : Json.label(statistic);
    }

    @Override
    public int mostBuckets() {
        return 0;
    }

    @Override
    public void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts) {
        Stats summary = Stats.of(parts);
        for (Statistic each : statistic == null ? List.of(Statistic.values()) : List.of(statistic)) {
            String name = statistic == null ? Json.label(each) : "value";
            if (each == Statistic.COUNT) {
                json.put(name, summary.count());
            } else if (summary.count() == 0 && each != Statistic.SUM) {
                json.putNull(name);
            } else {
                json.put(name, each.of(summary));
                if (summary.count() > 0 || statistic != null) {
                    column.putReadable(json, name, each.of(summary), statistic == null);
                }
            }
        }
    }
}
