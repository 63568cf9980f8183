package dev.shardlog.bench;

import dev.shardlog.bench.metrics.Spread;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.timeline.Hit;
import dev.shardlog.bench.timeline.Switches;
import dev.shardlog.bench.verdict.Verdict;
import dev.shardlog.client.api.ApiJson;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * How a run went.
 *
 * @param metrics by name; NaN where there was nothing to measure
 * @param seconds the waits of the writes due in each second
 * @param series the other figures of each second, by name
 */
public record Report(
        String scenario,
        List<Verdict.Outcome> promises,
        List<Judged> checks,
        Map<String, Double> metrics,
        List<Spread> seconds,
        Map<String, List<Double>> series,
        List<Switches.Order> orders,
        List<Hit> hits) {
    private static final int LEAST_COLUMN_WIDTH = 6;

    /** A check with its value. One that found nothing to measure has not passed. */
    public record Judged(Scenario.Check check, double value) {
        public boolean passed() {
            return check.allows(value);
        }
    }

    public boolean promisesKept() {
        return promises.stream().allMatch(promise -> promise.broken() == 0);
    }

    public boolean passed() {
        return promisesKept() && checks.stream().allMatch(Judged::passed);
    }

    public double metric(String name) {
        return metrics.getOrDefault(name, Double.NaN);
    }

    /** Prints the promises, the checks, the outcome, and last the metrics, one to a line. */
    public void print(PrintWriter out) {
        for (Verdict.Outcome promise : promises) {
            if (promise.broken() > 0) {
                out.printf(
                        Locale.ROOT,
                        "BROKEN  %s, %,d times%n",
                        promise.promise().label(),
                        promise.broken());
                promise.examples().forEach(example -> out.println("          " + example));
            } else if (promise.tested() > 0) {
                out.printf(
                        Locale.ROOT,
                        "kept    %-32s %,13d checked%n",
                        promise.promise().label(),
                        promise.tested());
            }
        }
        for (Judged judged : checks) {
            ObjectNode scope = describe(judged.check());
            scope.remove(List.of("metric", "at_most", "at_least"));
            out.println((judged.passed() ? "passed  " : "FAILED  ")
                    + judged.check().metric().label() + " "
                    + text(judged.value()) + limit("least", judged.check().atLeast())
                    + limit("most", judged.check().atMost())
                    + (scope.isEmpty() ? "" : " " + scope));
        }
        out.println(scenario
                + (passed() ? " passed" : promisesKept() ? " kept every promise, but FAILED a check" : " FAILED"));
        out.println();
        metrics.forEach((name, value) -> {
            if (!value.isNaN()) {
                out.println(name + " " + text(value));
            }
        });
        out.flush();
    }

    public String json() {
        ObjectNode root = ApiJson.MAPPER.createObjectNode();
        root.put("scenario", scenario).put("passed", passed()).put("promises_kept", promisesKept());
        ObjectNode figures = root.putObject("metrics");
        metrics.forEach((name, value) -> figures.putRawValue(name, number(value)));
        ArrayNode judged = root.putArray("checks");
        for (Judged check : checks) {
            judged.add(describe(check.check())
                    .putRawValue("value", number(check.value()))
                    .put("passed", check.passed()));
        }
        ObjectNode kept = root.putObject("promises");
        for (Verdict.Outcome promise : promises) {
            ObjectNode node = kept.putObject(promise.promise().label());
            node.put("checked", promise.tested()).put("broken", promise.broken());
            promise.examples().forEach(node.putArray("examples")::add);
        }
        ArrayNode rows = root.putArray("seconds");
        Map<String, List<Double>> columns = columns();
        for (int second = 0; second < seconds.size(); second++) {
            ObjectNode row = rows.addObject();
            for (Map.Entry<String, List<Double>> column : columns.entrySet()) {
                row.putRawValue(column.getKey(), number(column.getValue().get(second)));
            }
        }
        return root.toPrettyString() + "\n";
    }

    /** A line for each second. A column's heading is its name in the JSON report, with a line for each word. */
    public String secondsTable() {
        List<String[]> headings = new ArrayList<>();
        List<List<Double>> values = new ArrayList<>();
        headings.add(new String[] {"second"});
        values.add(IntStream.range(0, seconds.size()).asDoubleStream().boxed().toList());
        columns().forEach((name, column) -> {
            if (!column.stream().allMatch(value -> value.isNaN())) {
                headings.add(name.split("[._-]", -1));
                values.add(column);
            }
        });
        int depth = headings.stream().mapToInt(words -> words.length).max().orElseThrow();
        StringBuilder table = new StringBuilder();
        for (int line = -depth; line < seconds.size(); line++) {
            for (int column = 0; column < headings.size(); column++) {
                String[] words = headings.get(column);
                String cell = line >= 0
                        ? brief(values.get(column).get(line))
                        : words.length + line >= 0 ? words[words.length + line] : "";
                int width = Stream.of(words).mapToInt(String::length).reduce(LEAST_COLUMN_WIDTH, Math::max);
                table.repeat(' ', 1 + Math.max(0, width - cell.length())).append(cell);
            }
            table.append('\n');
        }
        return table.toString();
    }

    private Map<String, List<Double>> columns() {
        Map<String, List<Double>> columns = new LinkedHashMap<>();
        columns.put(
                "writes",
                seconds.stream().map(second -> (double) second.count()).toList());
        columns.put("ack_p50_ms", seconds.stream().map(Spread::p50).toList());
        columns.put("ack_p99_ms", seconds.stream().map(Spread::p99).toList());
        columns.put("ack_max_ms", seconds.stream().map(Spread::max).toList());
        columns.putAll(series);
        return columns;
    }

    private static String brief(double value) {
        if (!Double.isFinite(value)) {
            return Double.isNaN(value) ? "-" : "inf";
        }
        return String.format(Locale.ROOT, value >= 10 || value == Math.rint(value) ? "%.0f" : "%.2f", value);
    }

    private static String limit(String end, @Nullable Double limit) {
        return limit == null ? "" : ", at " + end + " " + text(limit);
    }

    private static ObjectNode describe(Scenario.Check check) {
        ObjectNode node = ApiJson.MAPPER.valueToTree(check);
        node.removeIf(value -> value.isNull() || (value.isBoolean() && !value.booleanValue()));
        return node;
    }

    /** JSON has no infinity, but parsers read a number this large as one. */
    private static RawValue number(double value) {
        return new RawValue(Double.isNaN(value) ? "null" : Double.isInfinite(value) ? "1e999" : text(value));
    }

    private static String text(double value) {
        if (!Double.isFinite(value)) {
            return Double.isNaN(value) ? "not measured" : "infinite";
        }
        return Math.abs(value) >= 1e5
                ? Long.toString(Math.round(value))
                : new BigDecimal(value, new MathContext(5)).stripTrailingZeros().toPlainString();
    }
}
