package dev.shardlog.simulator;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.MetadataProtocol;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Request;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Breaks a cluster at random, within the fault model: any number of nodes may crash, pause or be cut off, but each kind
 * of service loses the contents of only one disk between two moments at which all is whole.
 */
public final class Nemesis {
    private final SimCluster cluster;
    private final Clients clients;
    private final World world;
    private final RandomGenerator random;
    private final List<Runnable> faults;
    private final Set<String> held = new HashSet<>();
    private final Set<Role> damaged = new HashSet<>();
    private final Map<String, SimDisk> oldDisks = new HashMap<>();
    private final List<String> story = new ArrayList<>();
    private int active;
    private long lastFaultEndedNs;

    public Nemesis(SimCluster cluster, Clients clients) {
        this.cluster = cluster;
        this.clients = clients;
        this.world = cluster.world();
        this.random = world.random();
        List<Runnable> all = List.of(
                this::order,
                this::order,
                this::order,
                this::orderInWaves,
                this::steerPlan,
                this::crash,
                this::crash,
                this::crashInMidWrite,
                this::loseDisk,
                this::saveDisk,
                this::blackout,
                this::pause,
                this::pause,
                this::partition,
                this::partition,
                this::garble,
                this::holdSeals,
                this::skewClock,
                this::troubleStore,
                this::slowDisk,
                this::depose,
                this::drain,
                this::replaceNode);
        // Leaving some kinds out of each run lets the others go deeper than an even mix would.
        this.faults = new ArrayList<>(
                all.stream().filter(fault -> random.nextInt(4) > 0).toList());
        faults.add(this::order);
    }

    /** Runs faults for a period, then waits until each has been undone. */
    public void rage(Duration period) {
        long untilNs = world.nowNs() + period.toNanos();
        int meanGapMillis = 1 << random.nextInt(7, 11);
        while (world.nowNs() < untilNs) {
            world.runFor(Duration.ofMillis(random.nextInt(2 * meanGapMillis)));
            if (active == 0
                    && world.nowNs() - lastFaultEndedNs > 1_000_000_000
                    && cluster.trouble().isEmpty()) {
                damaged.clear();
            }
            pick(faults).run();
        }
        world.runUntil(Duration.ofMinutes(1), "the faults to end", () -> active == 0);
        keepResuming();
    }

    /** What was done, and when. */
    public List<String> story() {
        return story;
    }

    private void order() {
        String backend = random.nextBoolean() ? SimCluster.BROKERS : SimCluster.OBJECTS;
        List<Integer> shards = clients.allShards().stream()
                .filter(shard -> random.nextInt(4) > 0)
                .toList();
        tell("switch " + shards + " to " + backend);
        cluster.node("operator").detach(clients.order(backend, shards));
    }

    private void orderInWaves() {
        String backend = random.nextBoolean() ? SimCluster.BROKERS : SimCluster.OBJECTS;
        boolean guarded = random.nextBoolean();
        Pacing pacing = new Pacing(
                random.nextInt(2),
                random.nextInt(3),
                random.nextInt(4) == 0,
                guarded ? Pacing.LEAST_GUARDED_SOAK_MILLIS : random.nextInt(500),
                guarded ? random.nextInt(400) : 0,
                guarded ? random.nextDouble(20) : null);
        tell("switch to " + backend + " with " + pacing);
        cluster.node("operator").detach(clients.order(backend, clients.allShards(), pacing));
    }

    private void steerPlan() {
        if (!cluster.state().plans().isEmpty()) {
            Plan plan = pick(cluster.state().plans());
            OrderCommand.Steer.Turn turn = pick(List.of(
                    OrderCommand.Steer.Turn.PAUSE, OrderCommand.Steer.Turn.RESUME, OrderCommand.Steer.Turn.ROLL_BACK));
            tell(turn + " order " + plan.order());
            cluster.node("operator").detach(clients.steer(plan, turn));
        }
    }

    /** A paused plan waits for an operator, and so would convergence. An order still on its way may pause one later. */
    private void keepResuming() {
        cluster.node("operator")
                .every(
                        Duration.ofSeconds(1),
                        () -> cluster.state().plans().stream()
                                .filter(plan -> plan.phase() == Plan.Phase.PAUSED)
                                .forEach(plan -> cluster.node("operator")
                                        .detach(clients.steer(plan, OrderCommand.Steer.Turn.RESUME))));
    }

    private void crash() {
        withNode("crash", cluster.names(), name -> {
            cluster.node(name).kill();
            return random.nextBoolean()
                    ? () -> cluster.reboot(name)
                    : () -> cluster.start(name, cluster.node(name).disk());
        });
    }

    private void crashInMidWrite() {
        withNode("cut power in mid-write on", withDisks(), name -> {
            cluster.node(name).disk().losePowerAfter(random.nextInt(8));
            return () -> cluster.reboot(name);
        });
    }

    private void loseDisk() {
        List<String> whole = withDisks().stream()
                .filter(name -> !damaged.contains(cluster.roleOf(name))
                        && cluster.names(cluster.roleOf(name)).size() > 1)
                .toList();
        withNode("wipe or roll back", whole, name -> {
            damaged.add(cluster.roleOf(name));
            cluster.node(name).kill();
            SimDisk old = oldDisks.remove(name);
            return () -> cluster.start(name, old == null ? new SimDisk(random) : old);
        });
    }

    private void saveDisk() {
        String name = pick(withDisks());
        oldDisks.put(name, cluster.node(name).disk().copy());
    }

    private void blackout() {
        if (random.nextInt(3) == 0) {
            cluster.names()
                    .forEach(victim -> withNode("black out", List.of(victim), name -> {
                        cluster.node(name).kill();
                        return () -> cluster.reboot(name);
                    }));
        }
    }

    private void pause() {
        withNode("pause", cluster.names(), name -> {
            cluster.node(name).pause();
            return cluster.node(name)::resume;
        });
    }

    private void partition() {
        String victim = pick(cluster.names());
        Set<String> others = new TreeSet<>(
                switch (random.nextInt(3)) {
                    case 0 -> cluster.names();
                    case 1 -> cluster.names(cluster.roleOf(pick(cluster.names())));
                    default -> List.of(pick(cluster.names()));
                });
        int ways = random.nextInt(1, 4);
        Predicate<Wires.Message> crosses =
                message -> ((ways & 1) != 0 && message.from().equals(victim) && others.contains(message.to()))
                        || ((ways & 2) != 0 && message.to().equals(victim) && others.contains(message.from()));
        Wires.Rule rule = random.nextBoolean()
                ? world.wires().drop(crosses)
                : world.wires().hold(crosses);
        until("cut " + victim + " from " + others + ", ways " + ways, rule::lift);
    }

    /** Takes a writer's shards while it, its backends and its clients do not hear of it, so that only a seal stops it. */
    private void depose() {
        String victim = pick(cluster.names(Role.WRITER));
        Wires.Rule rule = world.wires()
                .drop(message -> message.from().startsWith("metadata")
                        ? message.to().equals(victim)
                                || message.to().startsWith("broker")
                                || (message.to().startsWith("object-log")
                                        && message.request() instanceof MetadataProtocol.FollowCommands)
                        : message.request() instanceof Routes.Lookup
                                && message.from().equals("producer-0"));
        List<MemberCommand.Assign.Move> moves = cluster.state().shards().stream()
                .filter(shard -> shard.owner().equals(victim))
                .map(shard -> new MemberCommand.Assign.Move(
                        shard.number(), shard.chain().epoch(), pick(cluster.names(Role.WRITER))))
                .toList();
        commit(new MemberCommand.Assign(moves));
        until("depose " + victim + " unheard", rule::lift);
    }

    private void drain() {
        boolean brokers = random.nextBoolean();
        String from = brokers ? SimCluster.BROKERS : SimCluster.OBJECTS;
        String to = brokers ? SimCluster.OBJECTS : SimCluster.BROKERS;
        tell("drain " + from);
        cluster.node("operator")
                .detach(clients.order(to, clients.allShards())
                        .thenCompose(ordered -> cluster.node("operator").sleep(Duration.ofMillis(100)))
                        .thenCompose(cleared -> clients.commit(new CopyCommand.StartDrain(from, to, 1 << 20))));
    }

    /** Adds a node, and dismisses another of its kind. Letting a broker go uses up the allowance of one disk. */
    private void replaceNode() {
        Role role = pick(List.of(Role.WRITER, Role.BROKER, Role.OBJECT_LOG));
        if (cluster.names(role).size() < 5 && (role != Role.BROKER || damaged.add(role))) {
            String old = pick(cluster.names(role));
            String added = cluster.add(
                    role, role == Role.BROKER ? SimCluster.BROKERS : role == Role.OBJECT_LOG ? SimCluster.OBJECTS : "");
            until("add " + added + ", then dismiss " + old, () -> commit(new MemberCommand.Dismiss(old)));
        }
    }

    private void commit(Command command) {
        cluster.node("operator").detach(clients.commit(command));
    }

    private void garble() {
        world.wires().setChaos(random.nextDouble(0.1));
        until("lose, double and reorder messages", () -> world.wires().setChaos(0));
    }

    private void holdSeals() {
        boolean answers = random.nextBoolean();
        Wires.Rule rule = world.wires().hold(message -> message.answer() == answers && isLink(message.request()));
        until("hold links", rule::lift);
    }

    /** Whether a request commits a change to the chains. */
    public static boolean isLink(Request<?> request) {
        return request instanceof MetadataProtocol.CommitCommand commit
                && commit.command() instanceof ChainCommand.Extend;
    }

    /** A writer's clock stays within the producers' idle limit, past which expiring them is allowed. */
    private void skewClock() {
        String name = pick(cluster.names());
        SimNode node = cluster.node(name);
        long limitSeconds =
                Duration.ofHours(cluster.roleOf(name) == Role.WRITER ? 10 : 48).toSeconds();
        node.skewClock(Duration.ofSeconds(random.nextLong(-limitSeconds, limitSeconds)));
        until("skew the clock of " + name, () -> node.skewClock(Duration.ZERO));
    }

    private void troubleStore() {
        SimBucket bucket = cluster.bucket();
        if (random.nextBoolean()) {
            SimBucket.Rule rule = random.nextBoolean() ? bucket.hold(call -> true) : bucket.holdReplies(call -> true);
            until("stall the store", rule::lift);
        } else {
            bucket.setChaos(random.nextDouble(0.2));
            bucket.setErrors(random.nextDouble(0.3));
            until("brown out the store", () -> {
                bucket.setChaos(0);
                bucket.setErrors(0);
            });
        }
    }

    private void slowDisk() {
        String name = pick(withDisks());
        SimDisk disk = cluster.node(name).disk();
        disk.setMaxDelay(Duration.ofMillis(random.nextInt(10, 400)));
        until("slow the disk of " + name, () -> disk.setMaxDelay(Duration.ofMillis(1)));
    }

    /** Hits a node that no other such fault holds. {@code hit} returns how to undo it. */
    private void withNode(String what, List<String> among, Function<String, Runnable> hit) {
        List<String> free = among.stream().filter(name -> !held.contains(name)).toList();
        if (!free.isEmpty()) {
            String name = pick(free);
            held.add(name);
            Runnable undo = hit.apply(name);
            until(what + " " + name, () -> {
                held.remove(name);
                undo.run();
            });
        }
    }

    private void until(String what, Runnable undo) {
        Duration period = Duration.ofMillis(random.nextInt(1 << random.nextInt(6, 13)));
        tell(what + " for " + period.toMillis() + " ms");
        active++;
        world.after(period, () -> {
            active--;
            lastFaultEndedNs = world.nowNs();
            undo.run();
        });
    }

    private List<String> withDisks() {
        return Stream.of(Role.BROKER, Role.METADATA)
                .flatMap(role -> cluster.names(role).stream())
                .toList();
    }

    private <T> T pick(List<T> among) {
        return among.get(random.nextInt(among.size()));
    }

    private void tell(String what) {
        story.add(world.nowNs() / 1_000_000 + " ms: " + what);
    }
}
