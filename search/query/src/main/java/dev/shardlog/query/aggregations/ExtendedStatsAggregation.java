package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A {@code stats}, and how widely the values are spread.
 *
 * @param sigma how many standard deviations from the mean its bounds are
 */
@WireName("ExtendedStats")
public record ExtendedStatsAggregation(MetricAggregation stats, double sigma) implements Aggregation.Shape {
    static ExtendedStatsAggregation parse(AggregationParser parser, JsonNode body) {
        Json.allow("extended_stats", body, "field", "missing", "sigma");
        SearchColumn column = parser.numbersOf("extended_stats", body, false);
        double sigma = Json.number(body, "sigma", 2);
        if (sigma < 0) {
            throw Failure.invalid("[sigma] must be from 0 up");
        }
        return new ExtendedStatsAggregation(
                new MetricAggregation(column, AggregationParser.missingOf(column, body), null), sigma);
    }

    @Override
    public String type() {
        return "extended_stats";
    }

    @Override
    public int mostBuckets() {
        return 0;
    }

    @Override
    public void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts) {
        List<Partial> plain =
                parts.stream().<Partial>map(part -> ((Moments) part).stats()).toList();
        stats.merge(merger, json, children, plain);
        Stats all = Stats.of(plain);
        ObjectNode bounds = Json.object();
        double squares = parts.stream()
                .mapToDouble(part -> ((Moments) part).sumOfSquares())
                .sum();
        json.put("sum_of_squares", unlessEmpty(all, squares));
        for (String kind : List.of("", "_population", "_sampling")) {
            double variance = Math.max(
                    0,
                    (squares - all.sum() * all.sum() / all.count())
                            / (all.count() - (kind.equals("_sampling") ? 1 : 0)));
            double deviation = Math.sqrt(variance);
            json.put("variance" + kind, unlessEmpty(all, variance))
                    .put("std_deviation" + kind, unlessEmpty(all, deviation));
            bounds.put("upper" + kind, unlessEmpty(all, Statistic.AVG.of(all) + sigma * deviation))
                    .put("lower" + kind, unlessEmpty(all, Statistic.AVG.of(all) - sigma * deviation));
        }
        json.set("std_deviation_bounds", bounds);
        merger.countObjects(4);
    }

    private static @Nullable Double unlessEmpty(Stats all, double figure) {
        return all.count() == 0 ? null : figure;
    }
}
