package dev.shardlog.coordinator;

import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.status.CopyReports;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Moves a copy from an indexer that has long been short of CPU to an idle one that is not, one copy at a time. Every search asks
 * every partition, so the weakest sets the rate of all. A new coordinator measures anew.
 */
final class StarvedIndexers {
    private static final long STARVED_MILLIS = 15;
    private static final long SOUND_MILLIS = 3;

    /** Longer than a start, a burst or a large merge. */
    private static final Duration PROOF = Duration.ofSeconds(60);

    /** An indexer looks sound once its copy has gone, even if the copy's own load was the cause. */
    private static final Duration SHUNNED_FOR = Duration.ofHours(1);

    private final Map<String, Long> starvedSinceNs = new HashMap<>();
    private final Map<String, Long> provedNs = new HashMap<>();

    /** Call it in every round. Empty unless a copy should set out now. */
    Optional<Layout> relieve(Layout layout, int replicas, Fleet fleet, CopyReports reports, long nowNs) {
        starvedSinceNs.keySet().removeIf(name -> reports.loopDelayMillis(name) < STARVED_MILLIS);
        provedNs.values().removeIf(thenNs -> nowNs - thenNs > SHUNNED_FOR.toNanos());
        List<String> starved = new ArrayList<>();
        for (String name : fleet.zones().keySet()) {
            if (reports.loopDelayMillis(name) >= STARVED_MILLIS
                    && nowNs - starvedSinceNs.computeIfAbsent(name, first -> nowNs) >= PROOF.toNanos()) {
                starved.add(name);
                provedNs.put(name, nowNs);
            }
        }
        if (starved.isEmpty()
                || !fleet.down().isEmpty()
                || !layout.next().isEmpty()
                || layout.all().anyMatch(partition -> !partition.joining().isEmpty())) {
            return Optional.empty();
        }
        for (Partition partition : layout.partitions()) {
            for (String name :
                    partition.staying().stream().filter(starved::contains).toList()) {
                Optional<Layout> moved = heirOf(name, partition, layout, fleet, reports)
                        .map(heir -> replacing(layout, partition, name, heir))
                        .filter(changed -> wouldStay(changed, replicas, fleet));
                if (moved.isPresent()) {
                    return moved;
                }
            }
        }
        return Optional.empty();
    }

    /** It keeps the partition's spread over zones and machines. */
    private Optional<String> heirOf(
            String starved, Partition partition, Layout layout, Fleet fleet, CopyReports reports) {
        boolean oneHost = Set.copyOf(fleet.hosts().values()).size() <= 1;
        return fleet.zones().keySet().stream()
                .filter(name ->
                        Objects.equals(fleet.zones().get(name), fleet.zones().get(starved)))
                .filter(name -> reports.loopDelayMillis(name) >= 0 && reports.loopDelayMillis(name) <= SOUND_MILLIS)
                .filter(name ->
                        !provedNs.containsKey(name) && layout.heldBy(name).isEmpty())
                .filter(name -> reports.freeBytes(name) > Layout.ROOM_TO_BUILD * (double) reports.bytesOf(partition))
                .filter(name -> oneHost
                        || partition.holders().stream()
                                .noneMatch(holder -> Objects.equals(
                                        fleet.hosts().get(holder), fleet.hosts().get(name))))
                .findFirst();
    }

    private static Layout replacing(Layout layout, Partition partition, String starved, String heir) {
        Partition moving = partition.movingTo(partition.staying().stream()
                .map(name -> name.equals(starved) ? heir : name)
                .toList());
        return layout.withPartitions(layout.partitions().stream()
                .map(each -> each.equals(partition) ? moving : each)
                .toList());
    }

    /** Whether the usual placing would not take the move back. */
    private static boolean wouldStay(Layout layout, int replicas, Fleet fleet) {
        List<Partition> partitions = layout.partitions();
        List<List<String>> wanted = fleet.place(partitions, replicas);
        return IntStream.range(0, partitions.size())
                .allMatch(nth -> Set.copyOf(wanted.get(nth))
                        .equals(Set.copyOf(partitions.get(nth).staying())));
    }
}
