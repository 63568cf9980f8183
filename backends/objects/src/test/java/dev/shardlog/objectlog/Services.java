package dev.shardlog.objectlog;

import static java.util.Objects.requireNonNull;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Registry;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.runtime.Presence;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.LogletConformance;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Object-log services and their store, in a simulated world. */
class Services implements LogletConformance.Servers {
    final SimBucket bucket;

    private final World world;
    private final FakeRegistry registry;
    private final ObjectTuning tuning;
    private final Map<String, SimNode> nodes = new TreeMap<>();

    Services(World world, FakeRegistry registry, int count, ObjectTuning tuning) {
        this.world = world;
        this.registry = registry;
        this.tuning = tuning;
        this.bucket = new SimBucket(world);
        IntStream.range(0, count).forEach(index -> start(name(index)));
    }

    static String name(int index) {
        return "log-" + index;
    }

    SimNode node(String name) {
        return requireNonNull(nodes.get(name));
    }

    /** Kills a service, and lets the registry notice. */
    void kill(String name) {
        node(name).kill();
        registry.judge(name, Registry.Liveness.DOWN);
    }

    void restart(String name) {
        node(name).kill();
        start(name);
    }

    @Override
    public Backend connect(SimNode node, Registry view) {
        return new ObjectBackend(node, node.network(), view);
    }

    @Override
    public void losePowerAndRestart() {
        List.copyOf(nodes.keySet()).forEach(this::restart);
    }

    @Override
    public long storedBytes() {
        return bucket.objects().values().stream()
                .mapToLong(object -> object.length)
                .sum();
    }

    Bucket bucketOf(SimNode node) {
        return bucket.view(node);
    }

    void restartIn(String name, String zone) {
        node(name).kill();
        start(name, zone);
    }

    private void start(String name) {
        start(name, "zone");
    }

    private void start(String name, String zone) {
        SimNode node = world.start(name);
        nodes.put(name, node);
        Presence presence = registry.join(node, zone);
        new ObjectLog(node, node.network(), bucketOf(node), registry.view(node), presence, tuning);
    }
}
