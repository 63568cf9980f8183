package dev.shardlog.simulator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Release;
import dev.shardlog.runtime.Gates;
import dev.shardlog.runtime.Levels;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Which nodes play the previous release. They run this code, but announce the level before, and their connections have it. */
final class SimReleases {
    private static final Release PREVIOUS = new Release(Levels.OWN.least(), Gates::levelOf);

    private final Set<String> previous = new HashSet<>();

    /** A first state, as the previous release would have created it. It has the least version that a snapshot can. */
    static ClusterState atPreviousLevel(ClusterState first) {
        return new ClusterState(
                SimRoles.METADATA.snapshotEvery(),
                PREVIOUS.format(),
                first.settings(),
                first.backends(),
                first.members(),
                first.shards(),
                first.layout(),
                first.order(),
                first.consumers(),
                first.fences(),
                first.values(),
                first.plans(),
                first.history());
    }

    void keepBack(Collection<String> names) {
        previous.addAll(names);
    }

    /** Call it while the node is stopped. */
    void upgrade(String name) {
        previous.remove(name);
    }

    boolean runsPrevious(String name) {
        return previous.contains(name);
    }

    Release of(String name) {
        return runsPrevious(name) ? PREVIOUS : Release.CURRENT;
    }
}
