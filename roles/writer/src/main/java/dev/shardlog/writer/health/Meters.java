package dev.shardlog.writer.health;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.runtime.Loop;
import java.util.Map;
import java.util.TreeMap;

/** A {@link Meter} for each backend, and what they measured in the last whole period. */
public final class Meters {
    private final Map<String, Meter> meters = new TreeMap<>();
    private final Map<String, Long> figures = new TreeMap<>();
    private final EarlierOverload overload = new EarlierOverload();
    private long takenNs;

    public Meters(Loop loop, Metadata metadata, Fallback fallback) {
        takenNs = loop.nowNs();
        loop.every(Traffic.PERIOD, () -> {
            long periodNs = loop.nowNs() - takenNs;
            takenNs += periodNs;
            Map<String, Meter.Period> periods = new TreeMap<>();
            for (String backend : metadata.state().backends().keySet()) {
                periods.put(
                        backend,
                        of(backend).take(periodNs, fallback.suspects().contains(backend), fallback.isToBlame(backend)));
            }
            overload.add(
                    periods.values().stream().map(Meter.Period::all).reduce(Traffic.NONE, Traffic::and),
                    metadata.state().order().version());
            figures.clear();
            periods.forEach(this::report);
        });
    }

    private void report(String backend, Meter.Period period) {
        period.all().report(backend, figures);
        Traffic blamed = overload.leftOutOf(period.blamed());
        if (!blamed.equals(period.all())) {
            blamed.reportBlamed(backend, figures);
        }
    }

    public Meter of(String backend) {
        return meters.computeIfAbsent(backend, unmetered -> new Meter());
    }

    public Map<String, Long> figures() {
        return figures;
    }
}
