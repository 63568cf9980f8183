package dev.shardlog.bench.demo;

import dev.shardlog.bench.metrics.Spread;
import dev.shardlog.bench.timeline.Switches;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Draws each second's waits as a column of a small chart, with the switches marked below. */
final class Plot {
    private static final int ROWS = 8;
    private static final int COLUMNS_PER_SECOND = 2;
    private static final int MARGIN = 11;

    private Plot() {}

    static List<String> of(List<Spread> seconds, List<Switches.Order> orders) {
        double highest = seconds.stream()
                .mapToDouble(Spread::p99)
                .filter(Double::isFinite)
                .max()
                .orElse(1);
        double stepMs = Math.ceil(highest / ROWS / 10) * 10;
        List<String> lines = new ArrayList<>();
        for (int row = ROWS; row >= 1; row--) {
            StringBuilder line = new StringBuilder(
                    row % 2 == 0
                            ? String.format(Locale.ROOT, "%6.0f ms |", row * stepMs)
                            : " ".repeat(MARGIN - 1) + "|");
            for (Spread second : seconds) {
                line.repeat(cell(second, (row - 1) * stepMs, stepMs), COLUMNS_PER_SECOND);
            }
            lines.add(line.toString().stripTrailing());
        }
        lines.add(" ".repeat(MARGIN - 1) + "+" + "-".repeat(seconds.size() * COLUMNS_PER_SECOND) + " " + seconds.size()
                + " s");
        StringBuilder marks = new StringBuilder();
        for (Switches.Order order : orders) {
            int column = MARGIN + ((int) order.orderedS()) * COLUMNS_PER_SECOND;
            marks.repeat(' ', Math.max(1, column - marks.length()))
                    .append("^ to ")
                    .append(order.to());
        }
        lines.add(marks.toString());
        return lines;
    }

    private static char cell(Spread second, double floorMs, double stepMs) {
        double middleMs = floorMs + stepMs / 2;
        if (second.p50() >= middleMs) {
            return '#';
        }
        if (second.p99() >= middleMs) {
            return ':';
        }
        return floorMs == 0 && second.count() > 0 ? '_' : ' ';
    }
}
