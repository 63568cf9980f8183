package dev.shardlog.bench.metrics;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * The waits of a period, as a histogram that is exact to three digits. Its figures are in ms. One is NaN if nothing fell
 * due, and infinite if it falls on something that never finished.
 *
 * @param counts by the microseconds at the top of each bucket that is in use
 */
public record Spread(NavigableMap<Long, Long> counts) {
    private static final long NEVER_MICROS = Duration.ofDays(1).toNanos() / 1000;

    public static Spread of(List<Waits> sources, double fromS, double toS) {
        Histogram histogram = new Histogram(NEVER_MICROS, 3);
        sources.forEach(source ->
                source.forEach(fromS, toS, ms -> histogram.recordValue(Math.min(NEVER_MICROS, (long) (ms * 1e3)))));
        NavigableMap<Long, Long> counts = new TreeMap<>();
        histogram
                .recordedValues()
                .forEach(bucket -> counts.put(bucket.getValueIteratedTo(), bucket.getCountAtValueIteratedTo()));
        return new Spread(Collections.unmodifiableNavigableMap(counts));
    }

    /** One for each second from 0 to {@code endS}, with the waits that are also within a period. */
    public static List<Spread> bySecond(List<Waits> sources, double fromS, double toS, double endS) {
        return IntStream.range(0, (int) Math.ceil(endS))
                .parallel()
                .mapToObj(second -> of(sources, Math.max(fromS, second), Math.min(toS, second + 1)))
                .toList();
    }

    public Spread plus(Spread other) {
        NavigableMap<Long, Long> sum = new TreeMap<>(counts);
        other.counts.forEach((micros, count) -> sum.merge(micros, count, Long::sum));
        return new Spread(sum);
    }

    public long count() {
        return counts.values().stream().reduce(0L, Long::sum);
    }

    /** How many of the {@link #count} never finished. */
    public long unfinished() {
        return counts.tailMap(NEVER_MICROS).values().stream().reduce(0L, Long::sum);
    }

    public double p50() {
        return quantile(0.5);
    }

    public double p99() {
        return quantile(0.99);
    }

    public double max() {
        return quantile(1);
    }

    /** The greater of two figures, either of which may be missing. */
    public static double worse(double first, double second) {
        return Double.isNaN(first) || second > first ? second : first;
    }

    /** The nearest rank, counted from 1. */
    static long rank(double fraction, long count) {
        return Math.max(1, (long) Math.ceil(fraction * (double) count - 1e-9));
    }

    double quantile(double fraction) {
        long rank = rank(fraction, count());
        for (var bucket : counts.entrySet()) {
            rank -= bucket.getValue();
            if (rank <= 0) {
                return bucket.getKey() >= NEVER_MICROS ? Double.POSITIVE_INFINITY : bucket.getKey() / 1e3;
            }
        }
        return Double.NaN;
    }
}
