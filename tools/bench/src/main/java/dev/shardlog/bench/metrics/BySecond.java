package dev.shardlog.bench.metrics;

import dev.shardlog.bench.Stage;
import dev.shardlog.bench.load.Queries;
import dev.shardlog.bench.nodes.ThreadTime;
import dev.shardlog.bench.timeline.Switches;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The figures of each second of a run, which show where a tail comes from. A wait counts in the second when it fell due. */
public record BySecond(Stage stage, Queries queries, Switches switches, Gauges gauges, Waits lateness) {
    /** By name, each with one figure for each second. */
    public Map<String, List<Figure>> all() {
        Map<String, List<Figure>> all = new LinkedHashMap<>();
        gauges.groups()
                .forEach((name, group) -> all.put("ack_p99_ms." + name, quantiles(0.99, List.of(group.waits()))));
        all.put("query_p50_ms", quantiles(0.5, queries.waits()));
        all.put("query_p99_ms", quantiles(0.99, queries.waits()));
        queries.waitsByKind()
                .forEach((kind, waits) -> all.put("query_p99_ms." + kind, quantiles(0.99, List.of(waits))));
        all.put("query_refusal_p99_ms", quantiles(0.99, List.of(queries.failures())));
        all.put("query_failed_per_s", counts(queries.failures()));
        all.put("query_goodput_per_s", counts(queries.good()));
        all.put("visible_p99_ms", quantiles(0.99, queries.visible(Set.of())));
        all.put("change_visible_p99_ms", quantiles(0.99, queries.changeVisible(Set.of())));
        all.put("paced_entries", each(second -> new Figure.Worst(gauges.pacedEntries(second, second + 1))));
        all.put(
                "unordered_moves",
                each(second -> new Figure.Worst(switches.unorderedMoves(second, second + 1, Set.of()))));
        all.put("attempts_per_write", each(second -> gauges.attemptsPerWrite(second, second + 1)));
        for (String name : gauges.stages().names()) {
            all.put("stage_ms." + name, each(second -> gauges.stages().meanMs(name, second, second + 1)));
        }
        all.put("generator_late_p99_ms", quantiles(0.99, List.of(lateness)));
        all.put("generator_cpu_cores", each(second -> new Figure.Total(gauges.ownCoreSeconds(second, second + 1))));
        for (String role : gauges.coreSeconds(0, 1).keySet()) {
            all.put(
                    "cpu_cores." + role,
                    each(second -> new Figure.Worst(
                            gauges.coreSeconds(second, second + 1).getOrDefault(role, Double.NaN))));
        }
        all.put(
                "cpu_cores.all." + ThreadTime.COMPILERS,
                each(second -> new Figure.Worst(gauges.secondsOfAll(ThreadTime.COMPILERS, second, second + 1))));
        return all;
    }

    private List<Figure> quantiles(double fraction, List<Waits> waits) {
        return each(second -> new Figure.Quantile(fraction, List.of(Spread.of(waits, second, second + 1))));
    }

    private List<Figure> counts(Waits waits) {
        return each(second -> new Figure.Total(
                (double) Spread.of(List.of(waits), second, second + 1).count()));
    }

    private List<Figure> each(IntFunction<Figure> ofSecond) {
        return IntStream.range(0, (int) Math.ceil(stage.scenario().durationS()))
                .parallel()
                .mapToObj(ofSecond)
                .toList();
    }
}
