package dev.shardlog.indexer.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard, which gets a write each millisecond. */
class LagTest implements LogSource {
    private final World world = new World(1);
    private final SimNode node = world.start("indexer");
    private final Lag lag = new Lag(node, this, List.of(0));
    private long tail = 20_000;
    private long searchable;
    private boolean confirmed = true;
    private boolean hasWriter = true;
    private boolean reading = true;

    @Override
    public CompletableFuture<Slice> read(int shard, long from, int maxBytes) {
        return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
        return completedFuture(confirmed && shards.contains(0) ? Map.of(0, tail) : Map.of());
    }

    private void step(int writesPerMilli) {
        world.runFor(Duration.ofMillis(100));
        tail += 100;
        searchable = Math.min(tail, searchable + 100L * writesPerMilli);
        lag.watch(new long[] {searchable}, slot -> !reading, shard -> hasWriter);
        lag.update(new long[] {searchable});
    }

    @Test
    void aNewReplicaLagsUntilItIsNearTheTail() {
        while (!lag.hasCaughtUp()) {
            step(2);
        }
        assertThat(tail - searchable)
                .as("it has only the writes from before its start")
                .isGreaterThan(9000);
        for (int steps = 0; steps < 200 && lag.isLagging(); steps++) {
            step(2);
        }

        assertThat(lag.isLagging()).isFalse();
        assertThat(tail - searchable).isLessThan(1500);
    }

    @Test
    void aReplicaThatWakesRefusesOnlyUntilItHasReachedAConfirmedTail() {
        step(1000);
        step(1000);
        confirmed = false;
        for (int steps = 0; steps < 100; steps++) {
            step(1000);
            assertThat(lag.hasSlept()).as("without a pause").isFalse();
        }

        world.runFor(Duration.ofSeconds(4));
        for (int steps = 0; steps < 100; steps++) {
            step(1000);
            assertThat(lag.hasSlept()).isTrue();
        }

        confirmed = true;
        step(1000);
        step(1000);
        assertThat(lag.hasSlept()).isFalse();
    }

    /** A machine that is suspended also stops its monotonic clock, so only the date shows that. */
    @ParameterizedTest(name = "suspended: {0}")
    @ValueSource(booleans = {false, true})
    void aPauseCountsAsLagUntilItsWritesAreSearchable(boolean suspended) {
        step(1000);
        step(1000);
        Duration pause = Duration.ofMinutes(21);
        if (suspended) {
            node.skewClock(pause);
        } else {
            world.runFor(pause);
        }
        tail += pause.toMillis();

        for (int steps = 0; steps < 10; steps++) {
            assertThat(lag.hasSlept()).isTrue();
            assertThat(lag.stalenessMillis()).isGreaterThanOrEqualTo(pause.toMillis());
            assertThat(lag.millis()).isBetween(pause.toMillis(), pause.toMillis() + 2000);
            step(2);
        }
        for (int steps = 0; steps < 30; steps++) {
            step(10_000);
        }
        assertThat(lag.millis()).isLessThan(1000);
        assertThat(lag.stalenessMillis()).isLessThan(1500);
    }

    @ParameterizedTest(name = "tails: {0}, records: {1}, a writer: {2}")
    @CsvSource({
        "false, false, true, true",
        "true, false, true, true",
        "false, false, false, false",
        "true, true, true, false"
    })
    void aReplicaIsCutOffOnlyIfWritesMayBeAcknowledgedThatDoNotArrive(
            boolean tails, boolean records, boolean writer, boolean cutOff) {
        step(1000);
        step(1000);
        confirmed = tails;
        reading = records;
        hasWriter = writer;
        for (int steps = 0; steps < 90; steps++) {
            step(0);
        }
        assertThat(lag.isCutOff()).isFalse();
        for (int steps = 0; steps < 30; steps++) {
            step(0);
        }
        assertThat(lag.isCutOff()).isEqualTo(cutOff);

        confirmed = true;
        reading = true;
        for (int steps = 0; steps < 50; steps++) {
            step(1);
            assertThat(lag.isCutOff()).as("while it is still as far behind").isEqualTo(cutOff);
        }
        for (int steps = 0; steps < 3; steps++) {
            step(1000);
        }
        assertThat(lag.isCutOff()).isFalse();
    }

    @ParameterizedTest(name = "tails: {0}, records: {1}")
    @CsvSource({"false, false, true", "true, false, true", "true, true, false"})
    void aCutIsNoticedWhileAnotherShardHasNoWriter(boolean tails, boolean records, boolean cutOff) {
        Lag two = new Lag(world.start("other"), this, List.of(0, 1));
        for (int steps = 0; steps < 350; steps++) {
            boolean cut = steps >= 200;
            assertThat(two.isCutOff() && !cut).isFalse();
            confirmed = tails || !cut;
            step(records || !cut ? 1000 : 0);
            two.watch(new long[] {searchable, 0}, slot -> true, shard -> shard == 0);
            two.update(new long[] {searchable, 0});
        }
        assertThat(two.isCutOff()).isEqualTo(cutOff);
    }

    @Test
    void aReplicaThatStaysBehindNeverLooksFresh() {
        step(1000);
        step(1000);
        assertThat(lag.isLagging()).isFalse();
        for (int steps = 0; steps < 60; steps++) {
            step(0);
        }

        for (int steps = 0; steps < 300; steps++) {
            step(1);
            assertThat(lag.isLagging()).isTrue();
            assertThat(lag.millis()).isGreaterThan(5000);
        }
    }

    @Test
    void aReplicaInABacklogAnswersAgainOnceWritesArrive() {
        fallBehind();
        reading = false;
        for (int steps = 0; steps < 200; steps++) {
            step(0);
        }
        assertThat(lag.isCutOff()).isTrue();

        reading = true;
        for (int steps = 0; steps < 900; steps++) {
            step(1);
            assertThat(lag.isCutOff()).isFalse();
            assertThat(lag.isLagging()).isTrue();
        }
    }

    @Test
    void aReplicaThatWakesInABacklogAnswersOnceWritesArrive() {
        fallBehind();
        world.runFor(Duration.ofSeconds(5));
        confirmed = false;
        for (int steps = 0; steps < 10; steps++) {
            step(1);
            assertThat(lag.hasSlept()).isTrue();
        }

        confirmed = true;
        for (int steps = 0; steps < 3; steps++) {
            step(1);
        }
        assertThat(lag.hasSlept()).isFalse();
        assertThat(lag.isLagging()).isTrue();
    }

    private void fallBehind() {
        step(1000);
        step(1000);
        for (int steps = 0; steps < 600; steps++) {
            step(steps % 2);
        }
    }
}
