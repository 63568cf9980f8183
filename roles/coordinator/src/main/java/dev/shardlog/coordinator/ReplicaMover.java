package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.LayoutCommand;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.status.CopyReports;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes the layout, a step at a time, to the one that the settings and the indexers call for. A copy first joins, then
 * answers once it has caught up, and only then does another leave.
 * Partitions are split or joined by building new ones beside them. Every step is stored, so any coordinator can take the next.
 */
final class ReplicaMover {
    private final LongSupplier clockNs;
    private final Stopwatches waits = new Stopwatches();
    private final PartitionSizer sizer = new PartitionSizer();
    private final BuildDeadline deadline = new BuildDeadline();
    private final StarvedIndexers starved = new StarvedIndexers();
    private List<String> problems = List.of();

    /** What the layout was last found right for. Placing a large fleet is too slow to repeat for nothing. */
    private List<Object> settledFor = List.of();

    ReplicaMover(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    Optional<Command> plan(ClusterState state, Map<String, Condition> conditions) {
        Layout layout = state.layout();
        long nowNs = clockNs.getAsLong();
        waits.beginRound(state, nowNs);
        Fleet fleet = Fleet.of(state, waits);
        boolean overdue = deadline.hasPassed(layout, waits, nowNs);
        return waits.hasStopped()
                ? waits.save(state)
                : decide(state, conditions, fleet, overdue, nowNs).or(() -> waits.save(state));
    }

    private Optional<Command> decide(
            ClusterState state, Map<String, Condition> conditions, Fleet fleet, boolean overdue, long nowNs) {
        Layout layout = state.layout();
        if (layout.isEmpty() || fleet.isAllDown() || fleet.awaitsAddresses(layout)) {
            return Optional.empty();
        }
        if (overdue) {
            return Optional.of(new LayoutCommand.Rearrange(layout.postponed()));
        }
        CopyReports reports = new CopyReports(state, conditions);
        int replicas = state.settings().replicas();
        OptionalInt count = sizer.decide(state, fleet, reports, nowNs);
        Optional<Layout> relieved = starved.relieve(layout, replicas, fleet, reports, nowNs);
        if (relieved.isPresent()) {
            return relieved.map(LayoutCommand.Rearrange::new);
        }
        List<Object> inputs = List.of(layout.version(), fleet, count);
        if (inputs.equals(settledFor)) {
            return Optional.empty();
        }
        Layout resized =
                step(count.isPresent() ? layout.resizedTo(count.getAsInt()) : layout, replicas, fleet, reports);
        problems = resized.unusedId() == layout.unusedId()
                ? List.of()
                : deadline.pause(layout, nowNs).map(List::of).orElseGet(() -> lackOfRoom(resized, reports));
        Layout changed = problems.isEmpty() ? resized : step(layout, replicas, fleet, reports);
        settledFor = changed.equals(layout) && !layout.isChanging() && problems.isEmpty() ? inputs : List.of();
        return changed.equals(layout) ? Optional.empty() : Optional.of(new LayoutCommand.Rearrange(changed));
    }

    /** Why a split or a join that is due has not begun. */
    List<String> problems() {
        return problems;
    }

    /** One that began and could not end would hold back cleanup, until the log had filled its own disks. */
    private static List<String> lackOfRoom(Layout layout, CopyReports reports) {
        int count = layout.next().size();
        Stream<String> ofDisk =
                needed(layout, parent -> (long) (Layout.ROOM_TO_BUILD * reports.bytesOf(parent))).entrySet().stream()
                        .filter(each -> each.getValue() > reports.freeBytes(each.getKey()))
                        .map(each -> "going to %d partitions needs %d MiB of disk on %s, which has %d free"
                                .formatted(
                                        count,
                                        each.getValue() >> 20,
                                        each.getKey(),
                                        reports.freeBytes(each.getKey()) >> 20));
        Stream<String> ofHeap = needed(layout, reports::fieldsOf).entrySet().stream()
                .filter(each -> each.getValue() > reports.freeFields(each.getKey()))
                .map(each ->
                        "going to %d partitions waits for memory: %s needs heap for %d more fields, and has room for %d"
                                .formatted(count, each.getKey(), each.getValue(), reports.freeFields(each.getKey())));
        return Stream.concat(ofDisk, ofHeap).limit(1).toList();
    }

    /** By indexer. Each new partition starts with all of its parents' segments. */
    private static Map<String, Long> needed(Layout layout, ToLongFunction<Partition> size) {
        Map<String, Long> needed = new TreeMap<>();
        for (Partition child : layout.next()) {
            long parents = layout.parentsOf(child).stream().mapToLong(size).sum();
            child.replicas().forEach(name -> needed.merge(name, parents, Long::sum));
        }
        return needed;
    }

    private static Layout step(Layout layout, int replicas, Fleet fleet, CopyReports reports) {
        return layout.next().isEmpty()
                ? move(layout, replicas, fleet, reports)
                : build(layout, replicas, fleet, reports);
    }

    /** Nobody asks the new partitions, so their copies move at once. The old ones stay as they are until they all go. */
    private static Layout build(Layout layout, int replicas, Fleet fleet, CopyReports reports) {
        List<Partition> next = layout.next();
        List<List<String>> wanted = fleet.place(next, replicas);
        List<Partition> placed = IntStream.range(0, next.size())
                .mapToObj(nth -> new Partition(next.get(nth).id(), next.get(nth).shards(), wanted.get(nth)))
                .toList();
        boolean built = placed.equals(next) && next.stream().allMatch(child -> isBuilt(child, layout, reports));
        return built ? layout.cutOver() : layout.withNext(placed);
    }

    /** If the old partitions lag too, waiting for new ones that do not would only keep the indexers doing both. */
    private static boolean isBuilt(Partition child, Layout layout, CopyReports reports) {
        boolean parentsLag = layout.parentsOf(child).stream()
                .allMatch(parent -> parent.replicas().stream().noneMatch(name -> reports.hasCaughtUp(parent, name)));
        return child.replicas().stream()
                .allMatch(name -> reports.of(child, name)
                        .filter(copy -> copy.durable() && (copy.caughtUp() || parentsLag))
                        .isPresent());
    }

    private static Layout move(Layout layout, int replicas, Fleet fleet, CopyReports reports) {
        List<Partition> partitions = layout.partitions();
        List<List<String>> wanted = fleet.place(partitions, replicas);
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
