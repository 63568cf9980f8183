package dev.shardlog.simulator;

import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Address;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.util.List;

/** Addresses change hands: two nodes swap theirs, or a new node listens where a stopped one did. */
final class AddressChanges {
    private static final int MOST_NODES = 24;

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
        return List.of(this::swap, () -> usurp(movable()), this::usurpBrokerInFailover, this::usurpBrokerInFailover);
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
        if (cluster.names().size() < MOST_NODES) {
            stage.withNode("start a new node at the address of", among, name -> {
                Address taken = cluster.addressOf(name);
                cluster.node(name).kill();
                cluster.move(name, World.addressOf("spare-" + ++spareAddresses));
                cluster.addAt(cluster.roleOf(name), taken);
                return () -> cluster.reboot(name);
            });
        }
    }

    /** A stranger's word counts only where the others know little, which the other faults would seldom arrange. */
    private void usurpBrokerInFailover() {
        String laggard =
                cluster.addressOf(stage.pick(cluster.names(Role.BROKER))).host();
        Wires.Rule lag = cluster.world()
                .wires()
                .drop(message -> message.to().equals(laggard) && message.from().startsWith("writer"));
        stage.until("keep the writers from " + laggard, 500, () -> {
            lag.lift();
            stage.withNode("crash", cluster.names(Role.WRITER), name -> {
                cluster.node(name).kill();
                return () -> cluster.reboot(name);
            });
            List<String> others = movable().stream()
                    .filter(name -> cluster.roleOf(name) == Role.BROKER
                            && !cluster.addressOf(name).host().equals(laggard))
                    .toList();
            usurp(others);
            disks.loseOneOf(others);
        });
    }
}
