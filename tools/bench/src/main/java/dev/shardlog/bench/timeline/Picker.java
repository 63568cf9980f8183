package dev.shardlog.bench.timeline;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.nodes.BenchNode;
import dev.shardlog.bench.nodes.Nodes;
import dev.shardlog.bench.scenario.Event;
import dev.shardlog.bench.scenario.Pick;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.cluster.feed.StatePieces;
import dev.shardlog.cluster.feed.Transfers;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Turns a fault's role and pick into nodes, at the moment that it fires. Any thread may call. */
final class Picker {
    private static final Duration ASK_LIMIT = Duration.ofMillis(500);
    private static final double ELECTION_S = 10;

    private final Stage stage;
    private final Nodes nodes;
    private final Switches switches;

    private final Map<String, CompletableFuture<List<BenchNode>>> picked = new ConcurrentHashMap<>();

    Picker(Stage stage, Nodes nodes, Switches switches) {
        this.switches = switches;
        this.stage = stage;
        this.nodes = nodes;
    }

    /** Throws a {@link Failure} if there is no such node. */
    List<BenchNode> pick(Event.Fault fault) throws InterruptedException {
        try {
            List<BenchNode> chosen = choose(fault, fault.pick(), nodes.of(fault.role()));
            if (chosen.isEmpty()) {
                throw Failure.invalid("no " + fault.role() + " fits the pick " + fault.pick());
            }
            if (!(fault instanceof Event.SaveDisk)) {
                share(fault, chosen);
            }
            return chosen;
        } catch (Failure nobody) {
            pickedBy(fault.id()).completeExceptionally(nobody);
            throw nobody;
        }
    }

    /** Lets the faults go on that pick the same. Those that follow the saving of a disk must wait for the copy. */
    void share(Event.Fault fault, List<BenchNode> chosen) {
        pickedBy(fault.id()).complete(chosen);
    }

    /** The other side of a partition. */
    List<BenchNode> cutFrom(Event.Partition partition) throws InterruptedException {
        List<BenchNode> named = partition.cutFrom().stream()
                .flatMap(role -> nodes.of(role).stream())
                .toList();
        List<BenchNode> chosen = choose(partition, partition.cutPick(), named);
        if (chosen.isEmpty() && !(partition.cutPick() instanceof Pick.All)) {
            throw Failure.invalid("none of " + partition.cutFrom() + " fits the pick " + partition.cutPick());
        }
        return chosen;
    }

    private List<BenchNode> choose(Event.Fault fault, Pick pick, List<BenchNode> ofRole) throws InterruptedException {
        return switch (pick) {
            case Pick.Zone(int index) -> {
                List<String> zone = nodes.all().stream()
                        .map(BenchNode::zone)
                        .distinct()
                        .sorted()
                        .skip(index)
                        .limit(1)
                        .toList();
                yield ofRole.stream().filter(node -> zone.contains(node.zone())).toList();
            }
            case Pick.All _ -> ofRole;
            case Pick.Index(int index) -> ofRole.stream().skip(index).limit(1).toList();
            case Pick.SameAs(String event) ->
                Calls.await(pickedBy(event)).stream().filter(ofRole::contains).toList();
            case Pick.Drawn(int count) -> {
                List<BenchNode> shuffled = new ArrayList<>(ofRole);
                Collections.shuffle(shuffled, stage.random("pick " + fault.id()));
                // A node that another fault has frozen or killed is the last choice.
                shuffled.sort(Comparator.comparing(node -> !node.isAwake()));
                yield count > shuffled.size() ? List.of() : shuffled.subList(0, count);
            }
            case Pick.Leader _ ->
                ofRole.stream().anyMatch(node -> node.role() == Role.METADATA)
                        ? List.of(leader())
                        : ofRole.stream().limit(1).toList();
            case Pick.Serving(int number) -> {
                // The chains that are polled anyway name the writer, so a fault on it is not delayed by asking.
                Set<String> serving = fault.role().equals(Role.WRITER.label())
                        ? Set.of(Objects.requireNonNullElse(
                                switches.view().shards().get(number).writer(), ""))
                        : serving(number);
                List<BenchNode> candidates = ofRole.stream()
                        .filter(node -> serving.contains(node.name()))
                        .toList();
                // Metadata members, coordinators and stores serve every shard, and so does the backend it is not on.
                yield (candidates.isEmpty() ? ofRole : candidates)
                        .stream()
                                .sorted(Comparator.comparing(node -> !node.isAwake()))
                                .limit(1)
                                .toList();
            }
        };
    }

    private Set<String> serving(int number) throws InterruptedException {
        Address leader = leader().addresses().getFirst();
        Transfers.Source source = request -> nodes.control().ask(leader, request, ASK_LIMIT.multipliedBy(4));
        ClusterState state = Calls.insist(() -> StatePieces.fetch(source, 0, Release.CURRENT))
                .state();
        Shard shard = state.shard(number);
        Set<String> names = new HashSet<>(state.layout().replicasOf(number));
        names.add(shard.owner());
        Optional.ofNullable(shard.chain().open())
                .ifPresent(open -> open.placement().holders().forEach(holder -> names.add(holder.name())));
        return names;
    }

    /** Only the leader answers a request for the nodes' conditions. */
    private BenchNode leader() throws InterruptedException {
        double deadlineS = stage.clock().nowS() + ELECTION_S;
        do {
            for (BenchNode member : nodes.of(Role.METADATA.label())) {
                if (member.isAwake()
                        && Calls.attempt(nodes.control()
                                        .ask(
                                                member.addresses().getFirst(),
                                                new MetadataProtocol.ListConditions(),
                                                ASK_LIMIT))
                                .isPresent()) {
                    return member;
                }
            }
            Thread.sleep(Duration.ofMillis(50));
        } while (stage.clock().nowS() < deadlineS);
        throw Failure.unknown("the metadata store has no leader");
    }

    private CompletableFuture<List<BenchNode>> pickedBy(String event) {
        return picked.computeIfAbsent(event, absent -> new CompletableFuture<>());
    }
}
