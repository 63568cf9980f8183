package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.OldLayout;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.PartitionCount;
import dev.shardlog.cluster.PartitionCount.Load;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.status.CopyReports;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Says when to split or join partitions. That rebuilds every copy, so it splits only when they are half as large again as
 * they should be, and joins only when twice the load would have fitted in fewer for a whole day.
 */
final class PartitionSizer {
    /** Writes count by their mean over this long, so a burst splits nothing. */
    private static final Duration RATE_WINDOW = Duration.ofMinutes(10);

    private static final Duration SAMPLE_GAP = Duration.ofSeconds(30);
    private static final Duration JOIN_AFTER = Duration.ofDays(1);

    private record Sample(long atNs, long writes) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private boolean oversized;
    private long oversizedSinceNs;

    /** Returns the number of partitions to set out for, if that has to be decided anew. */
    OptionalInt decide(ClusterState state, Fleet fleet, CopyReports reports, long nowNs) {
        Layout layout = state.layout();
        Settings settings = state.settings();
        Load load = measure(layout, reports, nowNs).orElse(null);
        if (load == null || awaitsComparison(state, reports)) {
            return OptionalInt.empty();
        }
        int goal = (layout.next().isEmpty() ? layout.partitions() : layout.next()).size();
        if (PartitionCount.wanted(settings, fleet.zones(), fleet.hosts(), load.doubled()) >= goal) {
            oversized = false;
        } else if (!oversized) {
            oversized = true;
            oversizedSinceNs = nowNs;
        }
        boolean due = goal < PartitionCount.least(settings, fleet.zones())
                || goal < PartitionCount.toHold(settings, load)
                || (layout.next().isEmpty() && 2 * PartitionCount.needed(settings, fleet.zones(), load) >= 3 * goal)
                || (oversized && nowNs - oversizedSinceNs >= JOIN_AFTER.toNanos());
        return layout.stale() || (due && fleet.down().isEmpty())
                ? OptionalInt.of(PartitionCount.wanted(settings, fleet.zones(), fleet.hosts(), load))
                : OptionalInt.empty();
    }

    /** An old release's replica may have documents that the others skipped, which only its partition's snapshot can take up. */
    private static boolean awaitsComparison(ClusterState state, CopyReports reports) {
        return OldLayout.isUnchanged(state)
                && state.layout().partitions().stream()
                        .anyMatch(partition -> partition.replicas().stream()
                                .anyMatch(name -> reports.of(partition, name)
                                        .filter(Condition.Copy::durable)
                                        .isEmpty()));
    }

    /** Empty unless every partition has a durable copy, which is also what new partitions need to be built from. */
    private Optional<Load> measure(Layout layout, CopyReports reports, long nowNs) {
        long documents = 0;
        long bytes = 0;
        long writes = 0;
        for (Partition partition : layout.partitions()) {
            Condition.Copy furthest = partition.replicas().stream()
                    .flatMap(name -> reports.of(partition, name).stream())
                    .filter(Condition.Copy::durable)
                    .max(Comparator.comparingLong(Condition.Copy::writes))
                    .orElse(null);
            if (furthest == null) {
                return Optional.empty();
            }
            documents += furthest.documents();
            bytes += furthest.bytes();
            writes += furthest.writes();
        }
        return Optional.of(new Load(documents, bytes, rate(new Sample(nowNs, writes))));
    }

    /** The time before this coordinator started counts as idle. */
    private long rate(Sample now) {
        if (samples.isEmpty() || now.atNs() - samples.getLast().atNs() >= SAMPLE_GAP.toNanos()) {
            samples.add(now);
        }
        while (now.atNs() - samples.getFirst().atNs() > RATE_WINDOW.toNanos()) {
            samples.removeFirst();
        }
        return Math.max(0, now.writes() - samples.getFirst().writes()) / RATE_WINDOW.toSeconds();
    }
}
