package dev.shardlog.bench.metrics;

import java.time.Duration;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * The waits of a period, in ms. A figure is NaN if nothing fell due, and infinite if it falls on something that never
 * finished.
 *
 * @param unfinished how many of the {@code count} never finished
 */
public record Spread(long count, long unfinished, double p50, double p99, double max, double worstSecondP99) {
    private static final long NEVER_MICROS = Duration.ofDays(1).toNanos() / 1000;

    public static Spread of(List<Waits> sources, double fromS, double toS) {
        double endS = Math.min(toS, sources.stream().mapToInt(Waits::endS).max().orElse(0));
        Histogram all = new Histogram(NEVER_MICROS, 3);
        Histogram one = new Histogram(NEVER_MICROS, 3);
        double worst = Double.NaN;
        for (int second = (int) Math.max(0, fromS); second < endS; second++) {
            one.reset();
            for (Waits source : sources) {
                source.forEach(
                        Math.max(fromS, second),
                        Math.min(endS, second + 1),
                        ms -> one.recordValue(Math.min(NEVER_MICROS, (long) (ms * 1e3))));
            }
            worst = worse(worst, quantile(one, 0.99));
            all.add(one);
        }
        return new Spread(
                all.getTotalCount(),
                all.getCountAtValue(NEVER_MICROS),
                quantile(all, 0.5),
                quantile(all, 0.99),
                quantile(all, 1),
                worst);
    }

    /** The greater of two figures, either of which may be missing. */
    public static double worse(double first, double second) {
        return Double.isNaN(first) || second > first ? second : first;
    }

    /** The nearest rank, counted from 1. */
    static long rank(double fraction, long count) {
        return Math.max(1, (long) Math.ceil(fraction * (double) count - 1e-9));
    }

    private static double quantile(Histogram histogram, double fraction) {
        if (histogram.getTotalCount() == 0) {
            return Double.NaN;
        }
        long micros = histogram.getValueAtPercentile(fraction * 100);
        return micros >= NEVER_MICROS ? Double.POSITIVE_INFINITY : micros / 1e3;
    }
}
