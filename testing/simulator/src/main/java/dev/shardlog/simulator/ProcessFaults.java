package dev.shardlog.simulator;

import dev.shardlog.testkit.SimNode;
import java.util.List;
import java.util.random.RandomGenerator;

/** Any number of nodes crash, lose power or pause. */
final class ProcessFaults {
    private final FaultContext stage;
    private final SimCluster cluster;
    private final RandomGenerator random;

    ProcessFaults(FaultContext stage) {
        this.stage = stage;
        this.cluster = stage.cluster;
        this.random = cluster.world().random();
    }

    List<Runnable> all() {
        return List.of(this::crash, this::crash, this::blackout, this::pause, this::pause);
    }

    private void crash() {
        stage.withNode("crash", cluster.names(), name -> {
            cluster.node(name).kill();
            return random.nextBoolean()
                    ? () -> cluster.reboot(name)
                    : () -> cluster.start(name, cluster.node(name).disk());
        });
    }

    private void blackout() {
        if (random.nextInt(3) == 0) {
            cluster.names()
                    .forEach(victim -> stage.withNode("black out", List.of(victim), name -> {
                        cluster.node(name).kill();
                        return () -> cluster.reboot(name);
                    }));
        }
    }

    private void pause() {
        stage.withNode("pause", cluster.names(), name -> {
            SimNode node = cluster.node(name);
            node.pause();
            // Another fault may have killed it meanwhile.
            return () -> {
                node.resume();
                if (!node.alive()) {
                    cluster.reboot(name);
                }
            };
        });
    }
}
