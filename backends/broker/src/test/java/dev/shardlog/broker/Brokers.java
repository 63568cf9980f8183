package dev.shardlog.broker;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Registry;
import dev.shardlog.runtime.Presence;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.LogletConformance;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Simulated brokers, named A, B, C and so on, each in a zone of its own. */
final class Brokers implements LogletConformance.Servers {
    private final World world;
    private final FakeRegistry registry;
    private final Map<String, SimNode> nodes = new TreeMap<>();

    private final BrokerTuning tuning;

    Brokers(World world, FakeRegistry registry, int count) {
        this(world, registry, count, BrokerTuning.SMALL);
    }

    Brokers(World world, FakeRegistry registry, int count, BrokerTuning tuning) {
        this.tuning = tuning;
        this.world = world;
        this.registry = registry;
        IntStream.range(0, count).forEach(index -> restart(Character.toString('A' + index), emptyDisk()));
    }

    List<String> names() {
        return List.copyOf(nodes.keySet());
    }

    SimNode node(String name) {
        return nodes.get(name);
    }

    SimDisk disk(String name) {
        return node(name).disk();
    }

    SimDisk emptyDisk() {
        return new SimDisk(world.random());
    }

    /** Kills the broker if it runs, and starts it on a disk. */
    void restart(String name, SimDisk disk) {
        if (nodes.containsKey(name)) {
            node(name).kill();
        }
        SimNode node = world.start(name, disk);
        nodes.put(name, node);
        Presence presence = registry.join(node, "zone-" + name);
        new Broker(node, node.network(), disk, registry.view(node), presence, tuning);
    }

    void losePowerAndRestart(String name) {
        node(name).kill();
        disk(name).losePower();
        restart(name, disk(name));
    }

    boolean allReady() {
        return names().stream().allMatch(name -> registry.condition(name).ready());
    }

    @Override
    public Backend connect(SimNode node, Registry view) {
        return new BrokerBackend(node, node.network(), view);
    }

    @Override
    public void losePowerAndRestart() {
        names().forEach(this::losePowerAndRestart);
    }

    @Override
    public long storedBytes() {
        return nodes.values().stream()
                .mapToLong(node -> node.disk().usedBytes())
                .sum();
    }
}
