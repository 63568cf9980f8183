package dev.shardlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StopwatchesTest {
    private static final Duration LIMIT = Duration.ofMinutes(10);

    record EarlierMinutes(Map<String, Long> byName) {}

    private ClusterState state = ClusterState.UNCREATED.apply(new Command.Create(
            new Settings("c", 1, 0, 1000, new TreeMap<>(Map.of("node", Role.WRITER))), List.of(), "brokers"));

    /** Gives up after an hour. */
    private Duration untilTheLimit(int coordinatorLifeS) {
        Stopwatches waits = new Stopwatches();
        int second = 0;
        for (; second < 3600; second++) {
            waits = second % coordinatorLifeS == 0 ? new Stopwatches() : waits;
            waits.beginRound(state, Duration.ofSeconds(second).toNanos());
            if (waits.hasRun("down", LIMIT)) {
                break;
            }
            waits.save(state).ifPresent(command -> state = state.apply(command));
        }
        return Duration.ofSeconds(second);
    }

    @Test
    void aWaitEndsNearlyOnTimeThoughNoCoordinatorLivesForAMinute() {
        assertThat(untilTheLimit(50)).isBetween(LIMIT, Duration.ofMinutes(12));
    }

    @Test
    void theMinutesOfAnEarlierReleaseCount() {
        state = state.apply(
                Command.Put.replacing(state, "layout-waits", Wire.encode(new EarlierMinutes(Map.of("down", 7L)))));
        assertThat(untilTheLimit(3600)).isEqualTo(Duration.ofMinutes(3));
    }
}
