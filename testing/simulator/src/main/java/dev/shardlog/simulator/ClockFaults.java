package dev.shardlog.simulator;

import dev.shardlog.cluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** In most seeds one machine's clock jumps by up to a year, which must do no harm. In the others many clocks jump, and only the log itself must stay right. */
final class ClockFaults {
    private final FaultContext stage;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final String victim;
    private final boolean onlyOne;

    ClockFaults(FaultContext stage) {
        this.stage = stage;
        this.cluster = stage.cluster;
        this.random = cluster.world().random();
        this.victim = stage.pick(random.nextBoolean() ? cluster.names() : cluster.names(Role.WRITER, Role.COORDINATOR));
        this.onlyOne = random.nextInt(4) > 0 || !cluster.names(Role.INDEXER).isEmpty();
    }

    List<Runnable> all() {
        return List.of(this::skewClock, this::skewClock);
    }

    boolean keepsTrueTime() {
        return onlyOne;
    }

    private void skewClock() {
        if (onlyOne) {
            skew(victim, Duration.ofMinutes(1L << random.nextInt(20)));
        } else {
            // A writer's clock stays within the producers' idle limit, past which expiring them is allowed.
            String name = stage.pick(cluster.names());
            skew(name, Duration.ofHours(cluster.roleOf(name) == Role.WRITER ? 10 : 48));
        }
    }

    private void skew(String name, Duration limit) {
        Duration offset = Duration.ofSeconds(random.nextLong(-limit.toSeconds(), limit.toSeconds()));
        cluster.skewClock(name, offset);
        stage.until("skew the clock of " + name + " by " + offset, () -> cluster.skewClock(name, Duration.ZERO));
    }
}
