package dev.shardlog.writer;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.runtime.Loop;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A {@link Meter} for each backend, and what they measured in the last whole period. */
final class Meters {
    private final Map<String, Meter> meters = new TreeMap<>();
    private final Map<String, Long> figures = new TreeMap<>();
    private long takenNs;

    Meters(Loop loop, Metadata metadata, Predicate<String> distrusted) {
        takenNs = loop.nowNs();
        loop.every(Traffic.PERIOD, () -> {
            long periodNs = loop.nowNs() - takenNs;
            takenNs += periodNs;
            figures.clear();
            for (String backend : metadata.state().backends().keySet()) {
                of(backend).take(periodNs, distrusted.test(backend)).report(backend, figures);
            }
        });
    }

    Meter of(String backend) {
        return meters.computeIfAbsent(backend, unmetered -> new Meter());
    }

    Map<String, Long> figures() {
        return figures;
    }
}
