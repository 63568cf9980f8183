package dev.shardlog.bench.metrics;

import dev.shardlog.client.api.Status;
import dev.shardlog.runtime.StageTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;

/** Samples every {@link StageTime} that the nodes report. Any thread may call. */
final class StageTimes {
    private record Totals(Counter micros, Counter passes) {}

    private final Map<String, Totals> stages = new ConcurrentSkipListMap<>();

    void sample(double timeS, List<Status.NodeView> nodes) {
        nodes.stream()
                .flatMap(node -> node.figures().keySet().stream())
                .filter(figure -> figure.endsWith(StageTime.MICROS))
                .forEach(figure -> stages.computeIfAbsent(
                        figure.substring(0, figure.length() - StageTime.MICROS.length()),
                        absent -> new Totals(new Counter(), new Counter())));
        stages.forEach((name, totals) -> {
            totals.micros().sample(timeS, Gauges.figures(nodes, name + StageTime.MICROS));
            totals.passes().sample(timeS, Gauges.figures(nodes, name + StageTime.PASSES));
        });
    }

    Set<String> names() {
        return stages.keySet();
    }

    Figure meanMs(String name, double fromS, double toS) {
        Totals totals = stages.getOrDefault(name, new Totals(new Counter(), new Counter()));
        return new Figure.Ratio(
                totals.micros().between(fromS, toS) / 1000, totals.passes().between(fromS, toS));
    }
}
