package dev.shardlog.bench.timeline;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.load.DueWrites;
import dev.shardlog.bench.load.Follower;
import dev.shardlog.bench.load.LoadClients;
import dev.shardlog.bench.nodes.BenchNode;
import dev.shardlog.bench.nodes.Nodes;
import dev.shardlog.bench.scenario.Event;
import dev.shardlog.bench.scenario.Metric;
import dev.shardlog.bench.scenario.Pick;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.client.api.ShardList;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.faults.Impairment;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies each fault to the nodes that it picks, undoes it, and times the recovery. Any thread may call. */
public final class Faults {
    private static final double CATCH_UP_POLL_S = 0.25;

    private interface Step {
        void on(BenchNode node) throws IOException, InterruptedException;
    }

    /** How to begin a fault on a node, and how to end it. */
    private record Plan(String words, Step begin, Step end) {}

    private final Stage stage;
    private final Nodes nodes;
    private final Switches switches;
    private final LoadClients traffic;
    private final Picker picker;
    private final List<Hit> hits = new CopyOnWriteArrayList<>();
    private final List<Follower.CatchUp> catchUps = new CopyOnWriteArrayList<>();

    public Faults(Stage stage, Nodes nodes, Switches switches, LoadClients traffic) {
        this.stage = stage;
        this.nodes = nodes;
        this.switches = switches;
        this.traffic = traffic;
        this.picker = new Picker(stage, nodes, switches);
    }

    /** Whether an event needs the nodes' cooperation, and not only signals and folders. */
    public static boolean needsHelp(Event event) {
        return switch (event) {
            case Event.Partition _, Event.HoldSeal _, Event.ClockSkew _, Event.Brownout _ -> true;
            case Event.Kill kill -> kill.loseUnsynced();
            case Event.Switch _, Event.Reload _, Event.Refresh _, Event.Pause _, Event.SaveDisk _ -> false;
        };
    }

    Nodes nodes() {
        return nodes;
    }

    List<Hit> hits() {
        return List.copyOf(hits);
    }

    /** Returns when the fault is over, and every shard has taken a write since or the run has given up on that. */
    void inflict(Event.Fault fault) throws InterruptedException {
        List<BenchNode> victims;
        Plan plan;
        try {
            victims = picker.pick(fault);
            plan = plan(fault, victims);
        } catch (Failure nobody) {
            stage.verdict().broken(Promise.FAULTS_ARE_APPLIED, fault.id() + ": " + nobody.getMessage());
            return;
        }
        List<String> names = victims.stream().map(BenchNode::name).toList();
        Set<Integer> shards = switches.view().shards().stream()
                .filter(shard -> shard.writer() != null && names.contains(shard.writer()))
                .filter(shard -> !(fault instanceof Event.HoldSeal))
                .map(ShardList.ShardView::shard)
                .collect(Collectors.toSet());
        String what =
                plan.words() + " " + (names.size() == nodes.all().size() ? "every node" : String.join(", ", names));
        stage.say().accept(fault.id() + ": " + what);
        double fromS = stage.clock().nowS();
        // A partition has two sides, and each drops what it would send.
        List<BenchNode> involved = fault instanceof Event.Partition ? nodes.all() : victims;
        try {
            each(fault, involved, plan.begin());
        } finally {
            picker.share(fault, victims);
        }
        stage.clock().sleepUntil(fromS + fault.forS());
        double toS = stage.clock().nowS();
        each(fault, involved, plan.end());
        stage.verdict().tested(Promise.FAULTS_ARE_APPLIED, 1);
        hits.add(new Hit(fault.id(), what, fromS, toS, recoverS(fault, toS), shards));
        if (stage.scenario().limits(Metric.CATCH_UP_S) && fault.role().equals(Role.INDEXER.label())) {
            catchUps.add(new Follower.CatchUp(toS, catchUpS(names, toS)));
        }
    }

    List<Follower.CatchUp> catchUps() {
        return List.copyOf(catchUps);
    }

    /** Until these indexers say that they are ready. What one said before a pause would count too, so it waits for a later report. */
    private double catchUpS(List<String> indexers, double endS) throws InterruptedException {
        stage.clock().sleepUntil(endS + 1);
        while (stage.clock().nowS() < stage.scenario().durationS() + (double) LoadClients.PATIENCE.toSeconds()) {
            if (Calls.attempt(stage.api().status())
                    .filter(status -> status.nodes().stream()
                            .filter(node -> indexers.contains(node.name()))
                            .allMatch(node -> node.figures().containsKey("lag_millis")
                                    && node.waitingFor().isEmpty()))
                    .isPresent()) {
                return stage.clock().nowS() - endS;
            }
            stage.clock().sleepUntil(stage.clock().nowS() + CATCH_UP_POLL_S);
        }
        return Double.POSITIVE_INFINITY;
    }

    private Plan plan(Event.Fault fault, List<BenchNode> victims) throws InterruptedException {
        Step lift = node -> node.lift(fault.id());
        return switch (fault) {
            case Event.Pause _ -> new Plan("pause", BenchNode::pause, BenchNode::thaw);
            case Event.SaveDisk _ -> new Plan("save the disk of", node -> node.saveDisk(fault.id()), node -> {});
            case Event.Kill kill ->
                new Plan(
                        (kill.loseUnsynced() ? "cut the power of" : "kill")
                                + (kill.disk().equals(Event.Kill.SAME) ? "" : " (back on disk '" + kill.disk() + "')"),
                        node -> node.kill(kill.loseUnsynced(), kill.disk()),
                        BenchNode::restart);
            case Event.Partition partition -> {
                List<BenchNode> named = picker.cutFrom(partition);
                yield new Plan(
                        "cut "
                                + (partition.cutPick() instanceof Pick.All
                                        ? partition.cutFrom()
                                        : named.stream().map(BenchNode::name).toList())
                                + " (" + partition.direction() + ") from",
                        node -> node.impair(fault.id(), sideOf(node, partition, victims, named)),
                        lift);
            }
            case Event.HoldSeal hold ->
                new Plan(
                        "hold seals for " + hold.delayS() + " s at",
                        node -> node.impair(fault.id(), Impairment.holding(Math.round(hold.delayS() * 1e3))),
                        lift);
            case Event.ClockSkew skew ->
                new Plan(
                        "step by " + skew.offsetMs() + " ms the clock of",
                        node -> node.impair(fault.id(), Impairment.skewed(skew.offsetMs())),
                        lift);
            case Event.Brownout brownout -> new Plan("brown out", node -> node.brownOut(brownout), lift);
        };
    }

    /** The victims stay in touch with each other, unless they are all of a role that they are cut from. */
    private static Impairment sideOf(
            BenchNode node, Event.Partition partition, List<BenchNode> victims, List<BenchNode> named) {
        List<BenchNode> far = victims.containsAll(named)
                ? named
                : named.stream().filter(peer -> !victims.contains(peer)).toList();
        List<Address> farSide = victims.contains(node) ? addresses(far, node) : List.of();
        List<Address> nearSide = far.contains(node) ? addresses(victims, node) : List.of();
        if (partition.direction().equals("outbound")) {
            return Impairment.cut(farSide, nearSide);
        }
        List<Address> both = Stream.concat(farSide.stream(), nearSide.stream()).toList();
        return Impairment.cut(both, both);
    }

    private static List<Address> addresses(List<BenchNode> side, BenchNode except) {
        return side.stream()
                .filter(node -> !node.equals(except))
                .flatMap(node -> node.addresses().stream())
                .toList();
    }

    private void each(Event.Fault fault, List<BenchNode> some, Step step) throws InterruptedException {
        stage.workers().forEach(some.size(), some.size(), i -> () -> {
            try {
                step.on(some.get(i));
            } catch (IOException | UncheckedIOException | Failure failed) {
                stage.verdict()
                        .broken(
                                Promise.FAULTS_ARE_APPLIED,
                                fault.id() + " on " + some.get(i).name() + ": " + failed.getMessage());
            }
        });
    }

    /** One write to each shard shows that it takes writes, however little other traffic it has. */
    private double recoverS(Event.Fault fault, double endS) throws InterruptedException {
        RandomGenerator random = stage.random("recovery " + fault.id());
        DueWrites probe = new DueWrites(
                IntStream.range(0, stage.shards())
                        .mapToObj(shard -> stage.workload().touch(shard, random))
                        .toList(),
                DueWrites.UNTIMED);
        traffic.errands().send(probe);
        return probe.await(LoadClients.PATIENCE) ? stage.clock().nowS() - endS : Double.POSITIVE_INFINITY;
    }
}
