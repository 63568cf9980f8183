package dev.shardlog.simulator.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Burst;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** When a disk that serves many writers begins its syncs, in simulated time. */
class BurstTest {
    private static final Duration APART = Duration.ofNanos(150_000);
    private static final Duration SYNC = Duration.ofNanos(200_000);

    private final World world = new World(1);
    private final Loop loop = world.start("disk");
    private final Trigger trigger = new Trigger(loop, Duration.ZERO, this::sync);
    private final Burst burst = new Burst(trigger);
    private final List<Long> beganMicros = new ArrayList<>();
    private @Nullable CompletableFuture<Done> next;
    private boolean isSyncing;
    private long beatNs;

    private void sync() {
        CompletableFuture<Done> served = next;
        if (served != null && !isSyncing) {
            next = null;
            isSyncing = true;
            beganMicros.add((loop.nowNs() - beatNs) / 1000);
            loop.schedule(SYNC, () -> {
                isSyncing = false;
                served.complete(Done.DONE);
                sync();
            });
        }
    }

    /** Gives the times at which syncs began. */
    private List<Long> beat(int writers) {
        beganMicros.clear();
        beatNs = loop.nowNs();
        for (int writer = 0; writer < writers; writer++) {
            loop.schedule(APART.multipliedBy(writer), () -> {
                next = next == null ? new CompletableFuture<>() : next;
                burst.add(next, isSyncing);
            });
        }
        world.runFor(Duration.ofMillis(4));
        return List.copyOf(beganMicros);
    }

    @Test
    void oneSyncBeginsAsTheLastOfTheUsualMessagesArrives() {
        assertThat(beat(5)).hasSizeGreaterThan(2);
        beat(5);
        assertThat(beat(5)).containsExactly(600L);
    }

    @Test
    void aMissingWriterCostsOneBeatAMillisecond() {
        beat(5);
        beat(5);
        assertThat(beat(4)).containsExactly(1000L);
        assertThat(beat(4)).containsExactly(450L);
    }

    @Test
    void aLoneCallerDoesNotWaitAfterAChanceMeeting() {
        beat(1);
        beat(3);
        assertThat(beat(1)).containsExactly(0L);
        assertThat(beat(1)).containsExactly(0L);
    }
}
