package dev.shardlog.gateway.operate;

import dev.shardlog.client.api.LayoutView;
import dev.shardlog.client.api.LayoutView.PartitionView;
import dev.shardlog.client.api.LayoutView.ReplicaView;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.MachinePlacement;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.PartitionCount;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.status.CopyReports;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Describes the layout, and how far a change of it has come. */
final class LayoutViews {
    private LayoutViews() {}

    static LayoutView of(ClusterState state, Map<String, Condition> conditions) {
        Layout layout = state.layout();
        CopyReports reports = new CopyReports(state, conditions);
        List<PartitionView> partitions =
                layout.partitions().stream().map(each -> view(each, reports)).toList();
        List<PartitionView> next =
                layout.next().stream().map(each -> view(each, reports)).toList();
        if (!next.isEmpty()) {
            long copies =
                    next.stream().mapToLong(each -> each.replicas().size()).sum();
            long ready = next.stream().mapToLong(PartitionView::ready).sum();
            String change = "going from %d partitions to %d: %d of %d new copies have caught up"
                    .formatted(partitions.size(), next.size(), ready, copies);
            return new LayoutView(partitions, next, copies - ready, change);
        }
        long joining = layout.all().mapToLong(each -> each.joining().size()).sum();
        long leaving = layout.all().mapToLong(each -> each.leaving().size()).sum();
        String change = joining + leaving > 0
                ? "replicas are moving: %d to join and %d to leave".formatted(joining, leaving)
                : layout.stale() ? "the number of partitions has yet to be chosen" : newcomer(state);
        return new LayoutView(partitions, next, joining + leaving, change);
    }

    /** The coordinator takes a moment to notice an indexer that has joined. */
    private static String newcomer(ClusterState state) {
        Layout layout = state.layout();
        Map<String, String> zones = new TreeMap<>();
        state.members(Role.INDEXER).stream()
                .filter(member -> member.up() && state.settings().expected().containsKey(member.name()))
                .forEach(member -> zones.put(member.name(), member.zone()));
        Set<String> idle = new TreeSet<>(zones.keySet());
        layout.all().forEach(partition -> partition.holders().forEach(idle::remove));
        if (!idle.isEmpty() && layout.partitions().size() >= PartitionCount.least(state.settings(), zones)) {
            idle.retainAll(MachinePlacement.choose(
                            layout.partitions(),
                            state.settings().replicas(),
                            zones,
                            state.hostsOf(zones.keySet()),
                            Set.of())
                    .stream()
                    .flatMap(List::stream)
                    .toList());
        }
        return idle.stream()
                .findFirst()
                .map(name -> name + " has yet to be given a replica")
                .orElse("");
    }

    /** Of the partitions that are not unreported. */
    static long rejections(ClusterState state, Map<String, Condition> conditions) {
        CopyReports reports = new CopyReports(state, conditions);
        return state.layout().partitions().stream()
                .mapToLong(partition -> credibleCopies(partition, reports).stream()
                        .mapToLong(Condition.Copy::rejections)
                        .max()
                        .orElse(0))
                .sum();
    }

    /** One that is opening has no figures, and one that replays the log has those of the past. Those of a new partition show its progress. */
    private static List<Condition.Copy> credibleCopies(Partition partition, CopyReports reports) {
        boolean building = reports.state().layout().isBuilding(partition.id());
        return partition.holders().stream()
                .flatMap(name -> reports.of(partition, name).stream())
                .filter(copy -> copy.caughtUp() || copy.durable() || building)
                .toList();
    }

    private static PartitionView view(Partition partition, CopyReports reports) {
        ClusterState state = reports.state();
        List<Condition.Copy> copies = credibleCopies(partition, reports);
        return new PartitionView(
                partition.id(),
                partition.shards(),
                copies.stream().mapToLong(Condition.Copy::documents).max().orElse(0),
                reports.bytesOf(partition),
                partition.holders().stream()
                        .map(name -> new ReplicaView(
                                name,
                                state.zoneOf(name),
                                stateOf(name, partition, state.layout()),
                                reports.hasCaughtUp(partition, name)))
                        .toList(),
                copies.isEmpty());
    }

    private static String stateOf(String indexer, Partition partition, Layout layout) {
        if (layout.isBuilding(partition.id())) {
            return LayoutView.BUILDING;
        }
        if (partition.joining().contains(indexer)) {
            return LayoutView.JOINING;
        }
        return partition.leaving().contains(indexer) ? LayoutView.LEAVING : LayoutView.SERVING;
    }
}
