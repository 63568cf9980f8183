package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Counts distinct values.
 *
 * @param exactUpTo larger counts may be estimates
 */
@WireName("Cardinality")
public record CardinalityAggregation(
        SearchColumn column, @Nullable Key missing, int exactUpTo) implements Aggregation.Shape {
    private static final int USUAL_THRESHOLD = 3000;
    private static final int MAX_THRESHOLD = 40_000;

    static CardinalityAggregation parse(AggregationParser parser, JsonNode body) {
        Json.allow("cardinality", body, "field", "missing", "precision_threshold", "execution_hint");
        SearchColumn column = parser.columnOf(body);
        return new CardinalityAggregation(
                column,
                AggregationParser.missingOf(column, body),
                Math.clamp(Json.count(body, "precision_threshold", 0), USUAL_THRESHOLD, MAX_THRESHOLD));
    }

    @Override
    public String type() {
        return "cardinality";
    }

    @Override
    public int mostBuckets() {
        return 0;
    }

    @Override
    public double bucketsToWrite(List<Partial> parts) {
        return exactUpTo / 16.0 * parts.size();
    }

    @Override
    public void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts) {
        json.put("value", Stats.of(parts).count());
    }
}
