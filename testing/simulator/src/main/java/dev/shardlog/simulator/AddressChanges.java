package dev.shardlog.simulator;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.runtime.Address;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.util.ArrayList;
import java.util.List;

/** Addresses change hands: two nodes swap theirs, or a new node listens where a stopped one did. */
final class AddressChanges {
    private static final int MOST_NODES = 24;
    private static final int LONGEST_ABSENCE_MILLIS = 6000;
    private static final int LONGEST_LAG_MILLIS = 250;

    private final FaultContext stage;
    private final DiskFaults disks;
    private final SimCluster cluster;
    private int spareAddresses;

    AddressChanges(FaultContext stage, DiskFaults disks) {
        this.stage = stage;
        this.disks = disks;
        this.cluster = stage.cluster;
    }

    List<Runnable> all() {
        return List.of(
                this::swap,
                () -> usurp(movable()),
                this::usurpBrokerInFailover,
                this::usurpBrokerInFailover,
                this::usurpBrokerInFailover);
    }

    private List<String> movable() {
        return cluster.names().stream()
                .filter(name -> cluster.roleOf(name) != Role.METADATA && !stage.holds(name))
                .toList();
    }

    private void swap() {
        stage.withNode("move", movable(), one -> {
            cluster.node(one).kill();
            stage.withNode("give the address of " + one + " to", movable(), other -> {
                cluster.node(other).kill();
                Address taken = cluster.addressOf(one);
                cluster.move(one, cluster.addressOf(other));
                cluster.move(other, taken);
                return () -> cluster.reboot(other);
            });
            return () -> cluster.reboot(one);
        });
    }

    /** The stopped node returns elsewhere, with its disk. */
    private void usurp(List<String> among) {
        List<String> free = among.stream().filter(movable()::contains).toList();
        if (!free.isEmpty() && cluster.names().size() < MOST_NODES) {
            String name = stage.pick(free);
            Address taken = cluster.addressOf(name);
            Runnable release = stage.hold(List.of(name));
            cluster.node(name).kill();
            cluster.move(name, World.addressOf("spare-" + ++spareAddresses));
            String added = cluster.addAt(cluster.roleOf(name), taken);
            stage.until("stop " + name + ", and start " + added + " at its address,", LONGEST_ABSENCE_MILLIS, () -> {
                release.run();
                cluster.reboot(name);
            });
        }
    }

    /** A stranger's word counts only where the others know little, which the other faults would seldom arrange. */
    private void usurpBrokerInFailover() {
        Shard shard = stage.pick(cluster.state().shards());
        Segment open = shard.chain().open();
        if (open == null || !open.backend().equals(SimCluster.BROKERS)) {
            return;
        }
        List<String> holders = new ArrayList<>(
                open.placement().holders().stream().map(Placement.Holder::name).toList());
        String laggard = stage.pick(holders);
        holders.remove(laggard);
        String address = cluster.addressOf(laggard).host();
        Wires.Rule lag = cluster.world()
                .wires()
                .drop(message -> message.to().equals(address) && message.from().equals(shard.owner()));
        stage.until("keep " + shard.owner() + " from " + laggard, LONGEST_LAG_MILLIS, () -> {
            lag.lift();
            stage.withNode(
                    "crash", movable().stream().filter(shard.owner()::equals).toList(), name -> {
                        cluster.node(name).kill();
                        return () -> cluster.reboot(name);
                    });
            disks.loseOneOf(holders);
            usurp(holders);
        });
    }
}
