package dev.shardlog.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.DurableEnds;
import dev.shardlog.cluster.backends.WitnessFiles;
import dev.shardlog.metadata.MemberDisks;
import dev.shardlog.recovery.ClusterRecovery;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.recovery.MemberFolders;
import dev.shardlog.recovery.NodeReport;
import dev.shardlog.recovery.NodeReport.Activity;
import dev.shardlog.runtime.Address;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The disks of stopped nodes, which an operator can replace, recover from, and start the nodes on. Other nodes are out of reach. */
public final class StoppedCluster {
    private final SimCluster cluster;
    private final Map<String, SimDisk> disks = new TreeMap<>();
    private final Set<String> hidden = new HashSet<>();
    private final Set<String> moved = new HashSet<>();
    private Set<String> listed = Set.of();

    public StoppedCluster(SimCluster cluster, Collection<String> stopped) {
        this.cluster = cluster;
        for (String name : stopped) {
            cluster.node(name).kill();
            cluster.node(name).disk().losePower();
            disks.put(name, cluster.node(name).disk());
        }
    }

    /** Stops every node, gives a lone member an old disk, recovers with no loss, and starts them again. */
    public static void goOnFrom(SimCluster cluster, SimDisk old) {
        StoppedCluster stopped = new StoppedCluster(cluster, cluster.names());
        stopped.replaceDisk("metadata-1", old);
        stopped.recover(new Declarations(Set.of(), Set.of(), false));
        stopped.start();
    }

    public void replaceDisk(String name, SimDisk disk) {
        disks.put(name, disk);
        cluster.forgetSeenVersion(name);
    }

    public void wipe(String name) {
        replaceDisk(name, new SimDisk(cluster.world().random()));
    }

    /** Keeps a node's configuration from {@code recover}. It still starts with the others. */
    public void hide(String name) {
        hidden.add(name);
    }

    /** Gives {@code recover} configurations that list these members, and not the present ones. */
    public void keepList(List<String> members) {
        listed = Set.copyOf(members);
    }

    /** Gives {@code recover} a member's configuration with a new address, and the old one on its list. */
    public void moveWithoutItsEntry(String name) {
        moved.add(name);
    }

    private MemberFolders.Folder folderOf(String name) {
        Member row = cluster.state().members().get(name);
        return new MemberFolders.Folder(
                moved.contains(name) ? new Address("elsewhere", 1) : cluster.addressOf(name),
                cluster.addressOf(name),
                row == null ? "" : row.zone(),
                listed.isEmpty() ? Set.copyOf(cluster.names(Role.METADATA)) : listed);
    }

    SimDisk disk(String name) {
        return requireNonNull(disks.get(name));
    }

    /** The notes on the disks that all nodes will go on with. */
    List<DurableEnds> notes() {
        return cluster.names().stream()
                .map(name -> disks.containsKey(name)
                        ? disk(name)
                        : cluster.node(name).disk())
                .map(disk -> WitnessFiles.endsOn(cluster.witnessFolder(disk)))
                .toList();
    }

    public ClusterRecovery.Result recover(Declarations declared) {
        SimNode node = cluster.world().start("recover");
        try {
            return cluster.world().await(begin(node, declared));
        } finally {
            node.kill();
        }
    }

    void recoverUntilKilled(Declarations declared, Duration life) {
        SimNode node = cluster.world().start("recover");
        node.detach(begin(node, declared));
        cluster.world().runFor(life);
        node.kill();
    }

    public void start() {
        disks.forEach(cluster::start);
    }

    private CompletableFuture<ClusterRecovery.Result> begin(SimNode node, Declarations declared) {
        Map<String, Role> roles = new TreeMap<>();
        cluster.names().forEach(name -> roles.put(name, cluster.roleOf(name)));
        roles.keySet().removeAll(hidden);
        Map<String, SimDisk> ofMembers = new TreeMap<>(disks);
        ofMembers.keySet().retainAll(cluster.names(Role.METADATA));
        NavigableMap<String, MemberFolders.Folder> folders = new TreeMap<>();
        cluster.names(Role.METADATA).stream()
                .filter(name -> !hidden.contains(name))
                .forEach(name -> folders.put(name, folderOf(name)));
        return new ClusterRecovery(
                        node,
                        cluster.folderFor(node),
                        new MemberDisks(ofMembers, SimRoles.METADATA),
                        new MemberFolders(folders),
                        roles,
                        (name, joined) -> completedFuture(
                                disks.containsKey(name)
                                        ? new NodeReport(Activity.STOPPED, cluster.storedBy(name, disk(name)))
                                        : new NodeReport(Activity.SILENT, null)),
                        declared)
                .run(node.wallMicros());
    }
}
