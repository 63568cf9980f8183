package dev.shardlog.simulator;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.runtime.Request;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Breaks a cluster at random, with several faults at a time, within what the promises allow. */
public final class Nemesis {
    /** How late a command may arrive. */
    static final Duration LATEST_MESSAGE = Duration.ofSeconds(4);

    private final SimCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final FaultContext stage;
    private final Orders orders;
    private final DiskFaults disks;
    private final ClockFaults clocks;
    private final FleetChanges fleet;
    private final List<Runnable> faults;
    private final Extra extra;

    /** The faults that a run has besides the usual ones. */
    public enum Extra {
        NONE,
        /** Addresses change hands, and the metadata members are restarted on other lists. */
        MOVES,
        /** Metadata members are added and removed by command. */
        SEATS,
        /** A {@link RollingUpgrade}. */
        UPGRADE
    }

    public Nemesis(SimCluster cluster, Clients clients, Extra extra) {
        this.cluster = cluster;
        this.extra = extra;
        this.world = cluster.world();
        this.random = world.random();
        this.stage = new FaultContext(cluster, clients);
        this.orders = new Orders(stage);
        this.disks = new DiskFaults(stage);
        this.clocks = new ClockFaults(stage);
        this.fleet = new FleetChanges(stage);
        // Leaving some kinds out of each run lets the others go deeper than an even mix would.
        this.faults = new ArrayList<>(Stream.of(
                        orders.all(),
                        new ProcessFaults(stage).all(),
                        new NetworkFaults(stage).all(),
                        disks.all(),
                        clocks.all(),
                        fleet.all())
                .flatMap(List::stream)
                .filter(fault -> random.nextInt(4) > 0)
                .toList());
        faults.add(orders::order);
        if (extra == Extra.SEATS) {
            faults.addAll(new SeatChanges(stage, disks).all());
        } else if (extra == Extra.MOVES) {
            faults.addAll(new AddressChanges(stage, disks).all());
            faults.addAll(new MemberChanges(stage, disks).all());
        }
    }

    /** Runs faults for a period, then waits until each has been undone. */
    public void rage(Duration period) {
        long untilNs = world.nowNs() + period.toNanos();
        int meanGapMillis = 1 << random.nextInt(6, 11);
        cluster.node("operator").every(Duration.ofMillis(500), fleet::turnOffThoseThatLeft);
        RollingUpgrade upgrade = extra == Extra.UPGRADE ? new RollingUpgrade(stage) : null;
        while (world.nowNs() < untilNs || (upgrade != null && upgrade.wantsFaults())) {
            world.runFor(Duration.ofMillis(random.nextInt(2 * meanGapMillis)));
            if (stage.isCalmFor(Duration.ofSeconds(1)) && cluster.trouble().isEmpty()) {
                disks.allIsWhole();
            }
            stage.pick(faults).run();
        }
        if (upgrade != null) {
            world.runUntil(Duration.ofMinutes(2), "the level to rise", upgrade::isOver);
        }
        world.runUntil(Duration.ofMinutes(1), "the faults to end", () -> stage.isCalmFor(Duration.ZERO));
        orders.keepResuming();
        cluster.node("operator").every(Duration.ofSeconds(20), disks::replaceDiskThatATakeoverWaitsFor);
    }

    /** Durable means that it survives a power loss everywhere, plus the loss of any one disk. All must be whole. */
    public void doTheWorst() {
        cluster.turnOffRemoved();
        disks.allIsWhole();
        String wiped = disks.dispensable().isEmpty() ? "nobody" : stage.pick(disks.dispensable());
        stage.tell("cut all power, and wipe " + wiped);
        cluster.names().forEach(name -> cluster.node(name).kill());
        for (String name : cluster.names()) {
            if (name.equals(wiped)) {
                cluster.start(name, new SimDisk(random));
            } else {
                cluster.reboot(name);
            }
        }
    }

    /** The cluster may never be whole again after this. */
    public void destroyALastCopy() {
        cluster.awaitGreen();
        new LastCopy(stage).destroy();
    }

    /** Whether no more than one clock is ever wrong. */
    public boolean keepsTrueTime() {
        return clocks.keepsTrueTime();
    }

    /** Whether disks may hold damage that no scrubber has found yet. */
    public boolean rotsDisks() {
        return disks.rots();
    }

    /** What was done, and when. */
    public List<String> story() {
        return stage.story;
    }

    /** Whether a request commits a change to the chains. */
    public static boolean isLink(Request<?> request) {
        return request instanceof MetadataProtocol.CommitCommand commit
                && (commit.command() instanceof ChainCommand.Extend
                        || commit.command() instanceof ChainCommand.Announce);
    }
}
