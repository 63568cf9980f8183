package dev.shardlog.simulator;

import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.SettingsCommand;
import java.time.Duration;
import java.util.List;

/** Restarts each node of the previous level on this one, and then raises the cluster's, while the other faults go on. */
final class RollingUpgrade {
    private static final Duration LIMIT = Duration.ofMinutes(1);

    /** Faults go on for this long under the new level. */
    private static final Duration AFTERMATH = Duration.ofSeconds(2);

    private final FaultContext stage;
    private final SimCluster cluster;
    private final long startNs;
    private long mixedNs;

    RollingUpgrade(FaultContext stage) {
        this.stage = stage;
        this.cluster = stage.cluster;
        this.startNs = cluster.world().nowNs();
        this.mixedNs = startNs;
        stepSoon();
    }

    /** Faults may keep the level from rising, and then they end first. */
    boolean wantsFaults() {
        long nowNs = cluster.world().nowNs();
        return nowNs - mixedNs < AFTERMATH.toNanos() && nowNs - startNs < LIMIT.toNanos();
    }

    boolean isOver() {
        return cluster.state().format() == Release.CURRENT.format();
    }

    private void stepSoon() {
        cluster.world().after(Duration.ofMillis(cluster.world().random().nextInt(100, 800)), this::step);
    }

    private void step() {
        if (isOver()) {
            stage.tell("the level has risen");
            return;
        }
        mixedNs = cluster.world().nowNs();
        List<String> old = cluster.names().stream()
                .filter(cluster.releases()::runsPrevious)
                .toList();
        if (old.isEmpty()) {
            stage.commit(new SettingsCommand.Configure(Release.CURRENT.format(), null));
        } else {
            stage.withNode("upgrade", old, name -> {
                cluster.node(name).kill();
                cluster.releases().upgrade(name);
                return () -> cluster.reboot(name);
            });
        }
        stepSoon();
    }
}
