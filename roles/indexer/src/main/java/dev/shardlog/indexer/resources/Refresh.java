package dev.shardlog.indexer.resources;

import dev.shardlog.index.store.SegmentJob;
import dev.shardlog.index.store.Width;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Jobs that index documents side by side.
 *
 * @param more whether documents were left for the next
 */
public record Refresh(List<SegmentJob> jobs, boolean more) {
    Width width() {
        return jobs.stream()
                .flatMap(job -> job.fieldsByIndex().values().stream())
                .reduce(Width.NONE, Width::plus);
    }

    boolean hasAny(Set<String> indexes) {
        return jobs.stream()
                .anyMatch(job -> !Collections.disjoint(job.fieldsByIndex().keySet(), indexes));
    }

    /**
     * Sets indexes aside until it fits, the widest first. Those that cannot be searched anyway go before all others.
     *
     * @param patient whether to leave it too wide rather than take one that can
     */
    public Refresh narrowed(FieldMemory memory, Set<String> unsearchable, boolean patient) {
        Map<String, Width> widths = new TreeMap<>();
        jobs.forEach(job -> job.fieldsByIndex().forEach((index, width) -> widths.merge(index, width, Width::plus)));
        List<Map.Entry<String, Width>> inTurn = widths.entrySet().stream()
                .filter(index -> !patient || unsearchable.contains(index.getKey()))
                .sorted(Comparator.comparing((Map.Entry<String, Width> index) -> !unsearchable.contains(index.getKey()))
                        .thenComparingLong(index -> -index.getValue().inMappings()))
                .toList();
        Set<String> aside = new HashSet<>();
        Width left = width();
        for (Map.Entry<String, Width> index : inTurn) {
            if (left.fits(memory.room(!unsearchable.contains(index.getKey())))) {
                break;
            }
            aside.add(index.getKey());
            left = left.minus(index.getValue());
        }
        return new Refresh(jobs.stream().map(job -> job.without(aside)).toList(), more);
    }
}
