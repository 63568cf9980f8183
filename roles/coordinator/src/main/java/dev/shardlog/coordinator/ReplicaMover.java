package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.CopyReports;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.LayoutCommand;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.ReplicaPlacement;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Takes the layout, a step at a time, to the one that the settings and the indexers call for. A copy first joins, then
 * answers once it has caught up, and only then does another leave.
 * Partitions are split or joined by building new ones beside them. Every step is stored, so any coordinator can take the next.
 */
final class ReplicaMover {
    private final LongSupplier clockNs;
    private final Fleet.Watch watch = new Fleet.Watch();
    private final PartitionSizer sizer = new PartitionSizer();

    ReplicaMover(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    Optional<Command> plan(ClusterState state, Map<String, Condition> conditions) {
        Layout layout = state.layout();
        Fleet fleet = watch.look(state, clockNs.getAsLong());
        if (layout.isEmpty() || fleet.isAllDown()) {
            return Optional.empty();
        }
        CopyReports reports = new CopyReports(state, conditions);
        int replicas = state.settings().replicas();
        OptionalInt count = sizer.decide(state, fleet, reports, clockNs.getAsLong());
        Layout changed = count.isPresent() ? layout.resizedTo(count.getAsInt()) : layout;
        changed = changed.next().isEmpty()
                ? move(changed, replicas, fleet, reports)
                : build(changed, replicas, fleet, reports);
        return changed.equals(layout) ? Optional.empty() : Optional.of(new LayoutCommand.Rearrange(changed));
    }

    /** Nobody asks the new partitions, so their copies move at once. The old ones stay as they are until they all go. */
    private static Layout build(Layout layout, int replicas, Fleet fleet, CopyReports reports) {
        List<Partition> next = layout.next();
        List<List<String>> wanted = ReplicaPlacement.choose(next, replicas, fleet.zones(), fleet.down());
        List<Partition> placed = IntStream.range(0, next.size())
                .mapToObj(nth -> new Partition(next.get(nth).id(), next.get(nth).shards(), wanted.get(nth)))
                .toList();
        boolean built = placed.equals(next)
                && next.stream()
                        .allMatch(partition ->
                                partition.replicas().stream().allMatch(name -> reports.canStandIn(partition, name)));
        return built ? layout.cutOver() : layout.withNext(placed);
    }

    private static Layout move(Layout layout, int replicas, Fleet fleet, CopyReports reports) {
        List<Partition> partitions = layout.partitions();
        List<List<String>> wanted = ReplicaPlacement.choose(partitions, replicas, fleet.zones(), fleet.down());
        return layout.withPartitions(IntStream.range(0, partitions.size())
                .mapToObj(nth -> advance(partitions.get(nth).movingTo(wanted.get(nth)), reports))
                .toList());
    }

    /** A replica that runs goes only when all that stay can stand in for it. For a dead one, one of them will do. */
    private static Partition advance(Partition partition, CopyReports reports) {
        if (!partition.joining().isEmpty()) {
            return partition.promoting(partition.joining().stream()
                    .filter(name -> reports.hasCaughtUp(partition, name))
                    .toList());
        }
        List<String> staying = partition.staying();
        long sound = staying.stream()
                .filter(name -> reports.canStandIn(partition, name))
                .count();
        return partition.dropping(partition.leaving().stream()
                .filter(name -> sound >= (reports.isUp(name) ? staying.size() : 1))
                .toList());
    }
}
