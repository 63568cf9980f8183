package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.aggregations.Buckets.Bucket;
import dev.shardlog.query.model.SortOrder;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** One level of the order of terms. {@code child} and {@code statistic} count only for a metric. */
public record BucketOrder(By by, boolean descending, int child, Statistic statistic) {
    private static final int MAX_LEVELS = 8;

    public enum By {
        COUNT,
        KEY,
        METRIC
    }

    int compare(Bucket one, Bucket other) {
        int rising = switch (by) {
            case COUNT -> Long.compare(one.documents(), other.documents());
            case KEY -> one.key().compareTo(other.key());
            case METRIC -> Double.compare(statisticOf(one), statisticOf(other));
        };
        // An average of nothing goes last either way.
        boolean undefined = by == By.METRIC && (Double.isNaN(statisticOf(one)) || Double.isNaN(statisticOf(other)));
        return descending && !undefined ? -rising : rising;
    }

    private double statisticOf(Bucket bucket) {
        return statistic.of((Stats) bucket.children().get(child));
    }

    /** Reads the {@code order} of an aggregation. */
    static List<BucketOrder> parseAll(JsonNode body, List<Aggregation> children) {
        List<JsonNode> levels = Json.elements(body.path("order"));
        if (levels.size() > MAX_LEVELS) {
            throw Failure.invalid("[order] may have at most " + MAX_LEVELS + " levels");
        }
        return levels.stream().map(level -> parse(level, children)).toList();
    }

    private static BucketOrder parse(JsonNode json, List<Aggregation> children) {
        Map.Entry<String, JsonNode> level = Json.onlyMember("order", json);
        String by = level.getKey();
        boolean descending = Json.choice(json, by, SortOrder.Direction.ASC) == SortOrder.Direction.DESC;
        if (by.equals("_count") || by.equals("_key") || by.equals("_term")) {
            return new BucketOrder(by.equals("_count") ? By.COUNT : By.KEY, descending, 0, Statistic.COUNT);
        }
        for (int child = 0; child < children.size(); child++) {
            String name = children.get(child).name();
            if (children.get(child).shape() instanceof CardinalityAggregation
                    && (by.equals(name) || by.equals(name + ".value"))) {
                return new BucketOrder(By.METRIC, descending, child, Statistic.COUNT);
            }
            if ((children.get(child).shape() instanceof FilterAggregation
                            || children.get(child).shape() instanceof NestedAggregation)
                    && (by.equals(name) || by.equals(name + ".doc_count"))) {
                return new BucketOrder(By.METRIC, descending, child, Statistic.COUNT);
            }
            if (children.get(child).shape() instanceof MetricAggregation metric) {
                for (Statistic statistic : Statistic.values()) {
                    if (metric.statistic() == null
                            ? by.equals(name + "." + Json.label(statistic))
                            : metric.statistic() == statistic && (by.equals(name) || by.equals(name + ".value"))) {
                        return new BucketOrder(By.METRIC, descending, child, statistic);
                    }
                }
            }
        }
        throw Failure.invalid("[order] by [" + by
                + "] is not supported; use _count, _key, or a metric or single bucket directly within");
    }
}
