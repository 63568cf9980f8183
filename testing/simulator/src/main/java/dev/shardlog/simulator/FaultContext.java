package dev.shardlog.simulator;

import dev.shardlog.cluster.Command;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** What all faults share: the cluster, the faults that are under way, and the story so far. */
final class FaultContext {
    final SimCluster cluster;
    final Clients clients;
    final List<String> story = new ArrayList<>();

    private final World world;
    private final RandomGenerator random;
    private final Set<String> held = new HashSet<>();
    private int active;
    private long lastFaultEndedNs;

    FaultContext(SimCluster cluster, Clients clients) {
        this.cluster = cluster;
        this.clients = clients;
        this.world = cluster.world();
        this.random = world.random();
    }

    /** Whether no fault has been under way for this long. */
    boolean isCalmFor(Duration period) {
        return active == 0 && world.nowNs() - lastFaultEndedNs >= period.toNanos();
    }

    /** Whether a fault has this node, and will bring it back. */
    boolean holds(String name) {
        return held.contains(name);
    }

    /** Hits a node that no other such fault holds. {@code hit} returns how to undo it. */
    void withNode(String what, List<String> among, Function<String, Runnable> hit) {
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

    /** Undoes a fault after a random time. A few outlast every timeout. */
    void until(String what, Runnable undo) {
        until(what, random.nextInt(32) == 0 ? 1 << 14 : 1 << random.nextInt(6, 13), undo);
    }

    void until(String what, int mostMillis, Runnable undo) {
        Duration period = Duration.ofMillis(random.nextInt(mostMillis));
        tell(what + " for " + period.toMillis() + " ms");
        Runnable end = hold(List.of());
        world.after(period, () -> {
            end.run();
            undo.run();
        });
    }

    /** Begins a fault that has these nodes, and returns what ends it. */
    Runnable hold(List<String> names) {
        held.addAll(names);
        active++;
        return () -> {
            names.forEach(held::remove);
            active--;
            lastFaultEndedNs = world.nowNs();
        };
    }

    void commit(Command command) {
        cluster.node("operator").detach(clients.commit(command));
    }

    <T> T pick(List<T> among) {
        return among.get(random.nextInt(among.size()));
    }

    void tell(String what) {
        story.add(world.nowNs() / 1_000_000 + " ms: " + what);
    }
}
