package dev.shardlog.bench.metrics;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A total that is sampled over time, summed over sources that may restart from 0. Any thread may call. */
public final class Counter {
    private final Map<String, Long> latest = new HashMap<>();
    private final TreeMap<Double, Long> totals = new TreeMap<>();
    private long total;

    /** Takes one reading from each source that could be read. */
    public synchronized void sample(double timeS, Map<String, Long> readings) {
        readings.forEach((source, reading) -> {
            long before = latest.getOrDefault(source, 0L);
            total += reading >= before ? reading - before : reading;
            latest.put(source, reading);
        });
        totals.put(timeS, total);
    }

    /** The growth over a period, or NaN if there are no samples. */
    public synchronized double between(double fromS, double toS) {
        return latest.isEmpty() ? Double.NaN : at(toS) - at(fromS);
    }

    private double at(double timeS) {
        Map.Entry<Double, Long> before = Objects.requireNonNullElse(totals.floorEntry(timeS), totals.firstEntry());
        Map.Entry<Double, Long> after = Objects.requireNonNullElse(totals.higherEntry(timeS), totals.lastEntry());
        double spanS = after.getKey() - before.getKey();
        return before.getValue()
                + (spanS <= 0 ? 0 : (after.getValue() - before.getValue()) * (timeS - before.getKey()) / spanS);
    }
}
