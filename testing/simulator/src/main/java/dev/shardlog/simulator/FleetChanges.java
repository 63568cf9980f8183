package dev.shardlog.simulator;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.testkit.Wires;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Adds nodes, removes any number at once, and changes the layout. Each is turned off soon after the cluster lets it go. */
final class FleetChanges {
    private static final int MOST_NODES = 30;
    private static final int HINDRANCE_MILLIS = 6000;

    private final FaultContext stage;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final Set<String> dismissed = new HashSet<>();

    FleetChanges(FaultContext stage) {
        this.stage = stage;
        this.cluster = stage.cluster;
        this.random = cluster.world().random();
    }

    List<Runnable> all() {
        List<Runnable> all = new ArrayList<>(List.of(this::replaceNode, this::replaceFleet, this::removeMany));
        if (!cluster.names(Role.INDEXER).isEmpty()) {
            all.addAll(List.of(this::rearrange, this::rearrange));
        }
        return all;
    }

    private void rearrange() {
        int replicas = random.nextInt(4);
        int partitions = random.nextInt(cluster.state().shards().size() + 1);
        stage.tell("set replicas=" + Settings.spellCount(replicas) + " partitions=" + Settings.spellCount(partitions));
        stage.commit(new SettingsCommand.Configure(null, null, replicas, partitions));
    }

    void turnOffThoseThatLeft() {
        cluster.names().stream()
                .filter(name -> cluster.state().hasLeft(name) && !stage.holds(name))
                .forEach(cluster::turnOff);
    }

    private void replaceNode() {
        replace(List.of(stage.pick(staying(stage.pick(roles())))));
    }

    /** All the nodes of one role, or of every role. */
    private void replaceFleet() {
        List<Role> chosen =
                random.nextInt(4) == 0 ? roles() : List.of(random.nextBoolean() ? Role.BROKER : stage.pick(roles()));
        replace(chosen.stream().flatMap(role -> staying(role).stream()).toList());
    }

    private void replace(List<String> old) {
        if (cluster.names().size() + old.size() <= MOST_NODES) {
            List<String> added =
                    old.stream().map(name -> cluster.add(cluster.roleOf(name))).toList();
            dismissed.addAll(old);
            hinder(old, added);
            stage.until("add " + added + ", then dismiss " + old, () -> old.forEach(this::dismiss));
        }
    }

    /** A handover is over so soon that other faults would seldom meet it. */
    private void hinder(List<String> old, List<String> added) {
        Wires wires = cluster.world().wires();
        switch (random.nextInt(3)) {
            case 0 -> {
                Wires.Rule rule = wires.drop(
                        message -> !message.answer() && added.contains(message.from()) && old.contains(message.to()));
                stage.until("keep " + added + " from calling " + old, HINDRANCE_MILLIS, rule::lift);
            }
            case 1 -> {
                // A link that is held names the old servers, and may outlast them.
                Wires.Rule rule = wires.hold(message -> !message.answer() && Nemesis.isLink(message.request()));
                stage.until("hold links", HINDRANCE_MILLIS, rule::lift);
            }
            default -> {}
        }
    }

    /** It leaves as few as a backend needs, since operators may order a switch to it at any time. */
    private void removeMany() {
        Role role = stage.pick(roles());
        List<String> staying = new ArrayList<>(staying(role));
        while (staying.size() > (role == Role.BROKER ? 3 : 1)) {
            String name = staying.remove(random.nextInt(staying.size()));
            stage.tell("dismiss " + name);
            dismissed.add(name);
            dismiss(name);
        }
    }

    private void dismiss(String name) {
        stage.commit(new MemberCommand.Dismiss(name));
    }

    private List<String> staying(Role role) {
        return cluster.names(role).stream()
                .filter(name -> !dismissed.contains(name))
                .toList();
    }

    private List<Role> roles() {
        return Stream.of(Role.COORDINATOR, Role.WRITER, Role.BROKER, Role.OBJECT_LOG, Role.INDEXER)
                .filter(role -> !cluster.names(role).isEmpty())
                .toList();
    }
}
