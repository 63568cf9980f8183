package dev.shardlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.broker.store.StorageTuning;
import dev.shardlog.loglet.Registry;
import dev.shardlog.testkit.Cpu;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.OverloadTrial;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three brokers whose loops are a hundred times slower than real ones. */
@Tag("slow")
class BrokerOverloadTest {
    private static final StorageTuning STORAGE = new StorageTuning(
            4 << 20,
            1 << 20,
            64 << 20,
            256 << 20,
            Duration.ofMillis(1),
            Duration.ofSeconds(5),
            Duration.ofMinutes(2),
            8 << 20,
            16 << 20,
            StorageTuning.DEFAULT.busyFiles());

    private final World world = new World(1);
    private final FakeRegistry registry = new FakeRegistry(world);
    private final Brokers brokers = new Brokers(world, registry, 3, new BrokerTuning(STORAGE, 4 << 20));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void goodputHoldsUnderTwiceTheLoadOrWithOneGoneAndWaitsAreSoonNormal(boolean oneDies) {
        OverloadTrial trial = startTrial();
        double best = bestGoodput(trial);
        if (oneDies) {
            killOne();
        }
        OverloadTrial.Outcome overloaded =
                oneDies ? trial.run(best, Duration.ofSeconds(10)) : trial.run(2 * best, Duration.ofSeconds(5));
        assertThat(overloaded.bytesPerSecond()).isGreaterThan(0.85 * best);

        trial.run(best / 4, Duration.ofSeconds(5));
        OverloadTrial.Outcome after = trial.run(best / 4, Duration.ofSeconds(1));

        assertThat(after.longestWaitMs()).isLessThan(400);
    }

    @Test
    @KnownBug(id = "hang-16", failsWith = "goodput in the first 5 s")
    void goodputHoldsFromTheMomentThatOneIsGone() {
        OverloadTrial trial = startTrial();
        double best = bestGoodput(trial);
        killOne();

        assertThat(trial.run(best, Duration.ofSeconds(5)).bytesPerSecond())
                .as("goodput in the first 5 s")
                .isGreaterThan(0.85 * best);
    }

    private OverloadTrial startTrial() {
        world.runUntil(Duration.ofMinutes(1), "every broker is ready", brokers::allReady);
        OverloadTrial trial = new OverloadTrial(world, registry, brokers);
        brokers.names().forEach(name -> brokers.node(name).cpu().setCosts(Cpu.Costs.TYPICAL.times(100)));
        return trial;
    }

    private static double bestGoodput(OverloadTrial trial) {
        return DoubleStream.of(4e6, 7e6, 10e6)
                .map(rate -> trial.run(rate, Duration.ofSeconds(2)).bytesPerSecond())
                .max()
                .orElseThrow();
    }

    private void killOne() {
        brokers.node("B").kill();
        registry.judge("B", Registry.Liveness.DOWN);
    }
}
