package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.objectlog.service.ObjectTuning;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The latency and request targets, in simulated time. {@code -Dtrials=40} gives steadier figures. */
class LatencyTest {
    @ParameterizedTest
    @CsvSource({"2, 60, 45", "9, 240, 70"})
    void aThriftyLogMakesFewerRequestsAndKeepsItsOwnTarget(int services, int megabytesPerSecond, int maxPutsPerSecond) {
        LatencyTrial trial = LatencyTrial.run(0, services, megabytesPerSecond, ObjectTuning.DEFAULT, 1, true);
        double p99 = LatencyTrial.quantile(trial.waitsMs(), 0.99);
        System.out.printf(
                ">> %d thrifty services: %.0f PUT/s, p50 %.0f ms, p99 %.0f ms%n",
                services, trial.putsPerSecond(), LatencyTrial.quantile(trial.waitsMs(), 0.5), p99);
        assertThat(trial.putsPerSecond()).isLessThan(maxPutsPerSecond);
        assertThat(p99).isLessThan(600);
    }

    @ParameterizedTest
    @CsvSource({"2, 60, 1, 145", "9, 240, 1, 300", "9, 240, 0.45, 230", "2, 220, 0.72, 200"})
    void meetsTheTargetsWithinTheRequestBudget(
            int services, int megabytesPerSecond, double noise, int maxPutsPerSecond) {
        List<LatencyTrial> trials = LongStream.range(0, Integer.getInteger("trials", 3))
                .mapToObj(seed -> LatencyTrial.run(seed, services, megabytesPerSecond, ObjectTuning.DEFAULT, noise))
                .toList();
        double[] worst = trials.stream()
                .mapToDouble(LatencyTrial::worstShardP99Ms)
                .sorted()
                .toArray();
        double[] waits = trials.stream()
                .flatMapToDouble(trial -> Arrays.stream(trial.waitsMs()))
                .sorted()
                .toArray();
        double puts = trials.stream()
                .mapToDouble(LatencyTrial::putsPerSecond)
                .average()
                .orElseThrow();
        double bytes = trials.stream()
                .mapToDouble(LatencyTrial::bytesPerByte)
                .average()
                .orElseThrow();
        System.out.printf(
                ">> %d services: %.0f PUT/s, %.2f bytes a byte, p50 %.0f ms, p99 %.0f ms, worst shard %.0f ms (at most %.0f)%n",
                services,
                puts,
                bytes,
                LatencyTrial.quantile(waits, 0.5),
                LatencyTrial.quantile(waits, 0.99),
                LatencyTrial.quantile(worst, 0.5),
                LatencyTrial.quantile(worst, 1));

        assertThat(puts).isLessThan(maxPutsPerSecond);
        assertThat(LatencyTrial.quantile(waits, 0.5)).isLessThan(110);
        assertThat(LatencyTrial.quantile(waits, 0.99)).isLessThan(190);
        assertThat(LatencyTrial.quantile(worst, 1)).isLessThan(300);
    }
}
