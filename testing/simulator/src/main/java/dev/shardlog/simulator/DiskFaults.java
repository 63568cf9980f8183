package dev.shardlog.simulator;

import dev.shardlog.cluster.Role;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.testkit.Rot;
import dev.shardlog.testkit.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Disks are slow, lose power in mid-write, are wiped, go back in time, and rot. An indexer's disk holds no last copy, so
 * anything may happen to it. For the brokers and the metadata members, a seed follows one of two rules:
 *
 * <ul>
 *   <li>No disk rots, and each kind of service loses any one disk between two moments at which all is whole.
 *   <li>Anything happens to one disk of each kind, and the other brokers {@link Rot rot} too. Damage can lie unseen while
 *       all looks whole, so only those two disks are ever lost.
 * </ul>
 */
final class DiskFaults {
    private final FaultContext stage;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final boolean rots;
    private final String unreliableBroker;
    private final String unreliableMember;
    private final Rot rot;
    private final Set<Role> shortOfOne = new HashSet<>();
    private final Map<String, SimDisk> oldDisks = new HashMap<>();

    DiskFaults(FaultContext stage) {
        this.stage = stage;
        this.cluster = stage.cluster;
        this.random = cluster.world().random();
        this.rots = random.nextBoolean();
        this.unreliableBroker = stage.pick(cluster.names(Role.BROKER));
        this.unreliableMember = stage.pick(cluster.names(Role.METADATA));
        this.rot = new Rot(new Brokers(), unreliableBroker, random);
    }

    List<Runnable> all() {
        List<Runnable> all =
                new ArrayList<>(List.of(this::crashInMidWrite, this::loseDisk, this::saveDisk, this::slowDisk));
        if (rots) {
            all.addAll(List.of(this::rotBrokers, this::rotBrokers, this::rotBrokers, this::rotOther, this::loseDisk));
        }
        return all;
    }

    boolean rots() {
        return rots;
    }

    void allIsWhole() {
        shortOfOne.clear();
    }

    /** The nodes of which any one may lose its disk now. */
    List<String> dispensable() {
        return withDisks().stream()
                .filter(name -> cluster.roleOf(name) == Role.INDEXER
                        || (rots
                                ? name.equals(unreliableBroker) || name.equals(unreliableMember)
                                : !shortOfOne.contains(cluster.roleOf(name))))
                .toList();
    }

    private void crashInMidWrite() {
        stage.withNode("cut power in mid-write on", withDisks(), name -> {
            cluster.node(name).disk().losePowerAfter(random.nextInt(8));
            return () -> cluster.reboot(name);
        });
    }

    private void loseDisk() {
        loseOneOf(cluster.names());
    }

    /** Unless none of them is dispensable. */
    void loseOneOf(List<String> among) {
        stage.withNode(
                "wipe or roll back",
                dispensable().stream().filter(among::contains).toList(),
                name -> {
                    cluster.node(name).kill();
                    return giveUp(name);
                });
    }

    /** Gives up a dispensable node's disk. The result starts the node on an old or empty one. */
    Runnable giveUp(String name) {
        shortOfOne.add(cluster.roleOf(name));
        SimDisk old = oldDisks.remove(name);
        return () -> cluster.start(name, old == null ? new SimDisk(random) : old);
    }

    private void saveDisk() {
        save(stage.pick(withDisks()));
    }

    void save(String name) {
        oldDisks.put(name, cluster.node(name).disk().copy());
    }

    private void slowDisk() {
        String name = stage.pick(withDisks());
        SimDisk disk = cluster.node(name).disk();
        disk.setMaxDelay(Duration.ofMillis(random.nextInt(10, 400)));
        stage.until("slow the disk of " + name, () -> disk.setMaxDelay(Duration.ofMillis(1)));
    }

    private void rotBrokers() {
        stage.tell("damage " + rot.strikeSeveral());
    }

    private void rotOther() {
        String name = stage.pick(Stream.concat(Stream.of(unreliableMember), cluster.names(Role.INDEXER).stream())
                .toList());
        stage.tell(
                "damage " + name + ": " + Rot.strikeAnywhere(cluster.node(name).disk(), random));
    }

    /**
     * A block that only the unreliable broker had was never acknowledged, but once it is damaged and the other holders
     * have restarted, a takeover cannot know that. It waits and names the broker, whose disk an operator then replaces.
     */
    void replaceDiskThatATakeoverWaitsFor() {
        boolean named = cluster.names(Role.WRITER).stream()
                .map(writer -> cluster.condition(writer).waitingFor())
                .anyMatch(reason -> reason.contains(unreliableBroker + " had it, and has lost it to damage"));
        if (rots && named && !stage.holds(unreliableBroker)) {
            stage.tell("replace the disk of " + unreliableBroker + ", for which a takeover waits");
            cluster.node(unreliableBroker).kill();
            cluster.start(unreliableBroker, new SimDisk(random));
        }
    }

    private List<String> withDisks() {
        return cluster.names(Role.BROKER, Role.METADATA, Role.INDEXER);
    }

    private final class Brokers implements Rot.Fleet {
        @Override
        public List<String> names() {
            return cluster.names(Role.BROKER);
        }

        @Override
        public SimDisk disk(String name) {
            return cluster.node(name).disk();
        }

        /** One that the chain lacks may have a link on its way. */
        @Override
        public boolean isDead(SegmentId segment) {
            return false;
        }

        @Override
        public boolean keeps(String name, SegmentId segment) {
            return cluster.state()
                    .segmentsOn(name)
                    .anyMatch(held -> held.storedAs().equals(segment));
        }

        @Override
        public void restart(String name) {
            cluster.node(name).kill();
            stage.withNode("restart", List.of(name), killed -> () -> cluster.reboot(name));
        }
    }
}
