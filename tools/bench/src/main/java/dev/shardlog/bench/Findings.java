package dev.shardlog.bench;

import dev.shardlog.bench.metrics.Figure;
import dev.shardlog.bench.metrics.Spread;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.timeline.Hit;
import dev.shardlog.bench.timeline.Switches;
import dev.shardlog.bench.verdict.Verdict;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * What one part of a run found, before its histograms are boiled down to a {@link Report}.
 *
 * <pre>
 * file, in gzip, which adds the checksum: | "SLBP" | version: 1 byte | this record as CBOR |
 * </pre>
 *
 * @param values one for each of the {@code checks}
 */
public record Findings(
        String scenario,
        Part part,
        List<Verdict.Outcome> promises,
        List<Scenario.Check> checks,
        List<Figure> values,
        Map<String, Figure> metrics,
        List<Spread> seconds,
        Map<String, List<Figure>> series) {
    private static final byte[] HEADER = {'S', 'L', 'B', 'P', 2};

    public void write(Path file) throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write(HEADER);
            Wire.encode(this, Levels.OWN.highest(), out);
        }
    }

    public static Findings read(Path file) throws IOException {
        try (InputStream raw = Files.newInputStream(file)) {
            try (InputStream in = new GZIPInputStream(raw)) {
                if (!Arrays.equals(in.readNBytes(HEADER.length), HEADER)) {
                    throw new IOException("it has another format");
                }
                return Wire.decode(in.readAllBytes(), Findings.class);
            } catch (IOException unreadable) {
                throw Failure.invalid(file + " holds no finished part of a run: " + unreadable);
            }
        }
    }

    /** Refuses anything but all the parts of one run, since the shards of a missing one would go unjudged. */
    public static Report merge(List<Findings> some) {
        List<Findings> parts = some.stream()
                .sorted(Comparator.comparingInt(findings -> findings.part.number()))
                .toList();
        Findings first = parts.getFirst();
        List<Part> given = parts.stream().map(Findings::part).toList();
        if (!given.equals(IntStream.rangeClosed(1, first.part.count())
                .mapToObj(number -> new Part(first.part.run(), number, first.part.count()))
                .toList())) {
            throw Failure.invalid("these are not all the parts of one run, each once: " + given);
        }
        return parts.stream().reduce(Findings::plus).orElseThrow().report();
    }

    public Report report() {
        return report(List.of(), List.of());
    }

    Report report(List<Switches.Order> orders, List<Hit> hits) {
        Map<String, Double> figures = new LinkedHashMap<>();
        metrics.forEach((name, figure) -> figures.put(name, figure.value()));
        Map<String, List<Double>> columns = new LinkedHashMap<>();
        series.forEach((name, column) ->
                columns.put(name, column.stream().map(Figure::value).toList()));
        return new Report(
                scenario,
                promises,
                IntStream.range(0, checks.size())
                        .mapToObj(i ->
                                new Report.Judged(checks.get(i), values.get(i).value()))
                        .toList(),
                figures,
                seconds,
                columns,
                orders,
                hits);
    }

    private Findings plus(Findings other) {
        if (!scenario.equals(other.scenario)
                || !checks.equals(other.checks)
                || seconds.size() != other.seconds.size()) {
            throw Failure.invalid("part " + other.part.number() + " ran another scenario than the first");
        }
        Map<String, Figure> merged = new LinkedHashMap<>(metrics);
        other.metrics.forEach((name, figure) -> merged.merge(name, figure, Figure::merge));
        Map<String, List<Figure>> mergedSeries = new LinkedHashMap<>(series);
        other.series.forEach((name, column) -> mergedSeries.merge(name, column, (a, b) -> zip(a, b, Figure::merge)));
        return new Findings(
                scenario,
                part,
                zip(promises, other.promises, Verdict.Outcome::plus),
                checks,
                zip(values, other.values, Figure::merge),
                merged,
                zip(seconds, other.seconds, Spread::plus),
                mergedSeries);
    }

    private static <T> List<T> zip(List<T> first, List<T> second, BinaryOperator<T> merge) {
        return IntStream.range(0, first.size())
                .mapToObj(i -> merge.apply(first.get(i), second.get(i)))
                .toList();
    }
}
