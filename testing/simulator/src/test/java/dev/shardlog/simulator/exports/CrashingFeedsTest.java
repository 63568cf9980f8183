package dev.shardlog.simulator.exports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.simulator.Simulation;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whole simulations with feeds that are killed again and again, readers of the changes and exports, under every fault and across recoveries. */
@Tag("slow")
class CrashingFeedsTest {
    static LongStream seeds() {
        long first = Long.getLong("feeds.first", 1);
        long count = Long.getLong("feeds.seeds", 7);
        long step = Long.getLong("feeds.step", 1);
        return LongStream.of(first, Simulation.FIRST_WITH_DISASTERS + first)
                .flatMap(from -> LongStream.range(0, count).map(nth -> from + nth * step));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyPromiseHolds(long seed) {
        assertThat(Simulation.run(seed, true).writes()).isPositive();
    }
}
