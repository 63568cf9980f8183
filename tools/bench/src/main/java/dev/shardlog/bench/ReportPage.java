package dev.shardlog.bench;

import dev.shardlog.bench.metrics.Spread;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** A report as one page with no scripts and no outside assets: the waits and the rate over time, under the run's events. */
public final class ReportPage {
    private static final int WIDTH = 1100;
    private static final int LEFT = 64;
    private static final int WAITS_HEIGHT = 300;
    private static final int RATE_HEIGHT = 110;
    private static final int ROW_HEIGHT = 18;
    private static final int ROWS = 6;
    private static final int GAP = 34;

    /** The scale of waits is logarithmic, from 1 ms over this many decades. Longer waits lie on its top edge. */
    private static final int DECADES = 4;

    private static final String PAGE = """
            <!doctype html>
            <html lang="en">
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
            <title>%1$s</title>
            <style>
            body { max-width: 1100px; margin: 32px auto; padding: 0 16px; font: 14px/1.5 system-ui, sans-serif; color: #1d2430 }
            h1 { font-size: 20px } pre { padding: 16px; overflow: auto; border-radius: 8px; background: #f4f5f7 }
            text { font-size: 11px; fill: #475467 } line { stroke: #e4e7ec }
            path { fill: none; stroke: currentColor; stroke-width: 1.6; stroke-linecap: round; stroke-linejoin: round }
            rect { fill: currentColor; fill-opacity: .12; stroke: currentColor; stroke-opacity: .35 }
            .p50, .switch { color: #2fa892 } .p99, .rate { color: #4166b8 } .max { color: #a9b1c0 } .fault { color: #d9822b }
            </style>
            <h1>%1$s</h1>
            <p>The wait for an acknowledgement, by the second in which a write fell due: <b class="p50">median</b>,
            <b class="p99">p99</b> and <b class="max">longest</b>. Below it, the writes due per second.
            Bands are <b class="switch">switches</b> and <b class="fault">faults</b>; point at one to see what it was.</p>
            <svg viewBox="0 0 %2$d %3$d" role="img" aria-label="Waits and writes over time">
            %4$s</svg>
            <pre>%5$s</pre>
            </html>
            """;

    private record Band(String style, String label, String detail, double fromS, double toS) {}

    private final Report report;
    private final StringBuilder svg = new StringBuilder();

    private ReportPage(Report report) {
        this.report = report;
    }

    public static String of(Report report) {
        return new ReportPage(report).draw();
    }

    private String draw() {
        List<Band> bands = Stream.concat(
                        report.orders().stream()
                                .map(order -> new Band(
                                        "switch",
                                        "to " + order.to(),
                                        order.id(),
                                        order.orderedS(),
                                        order.replaced() ? order.orderedS() : order.doneS())),
                        report.hits().stream()
                                .map(hit -> new Band("fault", hit.id(), hit.what(), hit.fromS(), hit.toS())))
                .sorted(Comparator.comparingDouble(Band::fromS))
                .toList();
        int waitsBottom = ROW_HEIGHT * (1 + Math.min(ROWS, bands.size())) + WAITS_HEIGHT;
        int bottom = waitsBottom + GAP + RATE_HEIGHT;
        for (int decade = 0; decade <= DECADES; decade++) {
            rule(waitsBottom - (double) WAITS_HEIGHT * decade / DECADES, format("%,.0f ms", Math.pow(10, decade)));
        }
        long peak = Math.max(
                1, report.seconds().stream().mapToLong(Spread::count).max().orElse(0));
        rule(bottom, "0");
        rule(bottom - RATE_HEIGHT, format("%,d/s", peak));
        for (int second = 0;
                second < report.seconds().size();
                second += 5 * Math.ceilDiv(report.seconds().size(), 60)) {
            svg.append(format("<text x='%.1f' y='%d'>%d s</text>%n", x(second), bottom + 16, second));
        }
        for (int i = 0; i < bands.size(); i++) {
            band(bands.get(i), ROW_HEIGHT * (i % ROWS), bottom);
        }
        trace("max", second -> waitsBottom - height(second.max()));
        trace("p50", second -> waitsBottom - height(second.p50()));
        trace("p99", second -> waitsBottom - height(second.p99()));
        trace("rate", second -> bottom - RATE_HEIGHT * (double) second.count() / (double) peak);
        StringWriter text = new StringWriter();
        report.print(new PrintWriter(text));
        return format(
                PAGE,
                escape(report.scenario() + (report.passed() ? " passed" : " failed")),
                WIDTH,
                bottom + GAP,
                svg,
                escape(text.toString()));
    }

    private static double height(double waitMs) {
        return WAITS_HEIGHT * Math.clamp(Math.log10(waitMs) / DECADES, 0, 1);
    }

    private double x(double atS) {
        return LEFT
                + (WIDTH - LEFT) * Math.clamp(atS / Math.max(1, report.seconds().size()), 0, 1);
    }

    private void rule(double y, String label) {
        svg.append(format("<line x1='%d' x2='%d' y1='%.1f' y2='%.1f'/>", LEFT, WIDTH, y, y))
                .append(format("<text x='%d' y='%.1f' text-anchor='end'>%s</text>%n", LEFT - 6, y + 4, label));
    }

    private void band(Band band, int top, int bottom) {
        double left = x(band.fromS());
        svg.append(format(
                        "<rect class='%s' x='%.1f' y='%d' width='%.1f' height='%d'>",
                        band.style(), left, top, Math.max(1, x(band.toS()) - left), bottom - top))
                .append(format(
                        "<title>%s, %.2f s to %.2f s</title></rect>",
                        escape(band.label() + ": " + band.detail()), band.fromS(), band.toS()))
                .append(format("<text x='%.1f' y='%d'>%s</text>%n", left + 4, top + 13, escape(band.label())));
    }

    /** A second with nothing to measure leaves a gap. */
    private void trace(String style, ToDoubleFunction<Spread> y) {
        svg.append("<path class='").append(style).append("' d='");
        boolean joined = false;
        for (int second = 0; second < report.seconds().size(); second++) {
            double at = y.applyAsDouble(report.seconds().get(second));
            if (!Double.isNaN(at)) {
                svg.append(format("%s%.1f %.1f", joined ? "L" : "M", x(second + 0.5), at));
            }
            joined = !Double.isNaN(at);
        }
        svg.append("'/>\n");
    }

    @SuppressWarnings("AnnotateFormatMethod") // Its annotation is not on the class path.
    private static String format(String template, Object... values) {
        return String.format(Locale.ROOT, template, values);
    }

    /** For text between tags; no name goes into an attribute. */
    private static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;");
    }
}
