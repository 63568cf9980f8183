package dev.shardlog.simulator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An operator who keeps making consumers and tokens, each under a new name and by one command, and removes each at once.
 * A name that returns shows that a command has acted twice.
 */
final class Registrar {
    static final String PREFIX = "fleeting-";
    private static final Duration PERIOD = Duration.ofMillis(300);

    private final SimNode node;
    private final MetadataClient metadata;

    /** The version in which each name was made. */
    private final Map<String, Long> made = new HashMap<>();

    private int names;
    private boolean making = true;

    Registrar(SimCluster cluster) {
        SimCluster.Running process = cluster.attach("registrar");
        this.node = process.node();
        this.metadata = process.metadata();
        cluster.watch(state -> fleeting(state).forEach(this::check));
        node.every(PERIOD, this::makeOne);
        node.every(PERIOD, this::removeAll);
    }

    void stop() {
        making = false;
    }

    private void makeOne() {
        if (making) {
            String name = PREFIX + names++;
            node.detach(metadata.commit(
                    node.random().nextBoolean()
                            ? new ConsumerCommand.Subscribe(name)
                            : new Command.Put(Map.of(name, 0L), Map.of(name, new byte[1]), List.of())));
        }
    }

    private void removeAll() {
        ClusterState state = metadata.state();
        fleeting(state)
                .forEach((name, version) -> node.detach(metadata.commit(
                        state.consumers().containsKey(name)
                                ? new ConsumerCommand.Unsubscribe(name, version)
                                : new Command.Put(Map.of(name, version), Map.of(), List.of(name)))));
    }

    private static Map<String, Long> fleeting(ClusterState state) {
        Map<String, Long> found = new TreeMap<>();
        state.values(PREFIX).keySet().forEach(name -> found.put(name, state.versionOf(name)));
        state.consumers().forEach((name, consumer) -> found.put(name, consumer.generation()));
        found.keySet().removeIf(name -> !name.startsWith(PREFIX));
        return found;
    }

    private void check(String name, long version) {
        if (made.computeIfAbsent(name, first -> version) != version) {
            throw new AssertionError("a command acts at most once, but " + name + " has returned");
        }
    }
}
