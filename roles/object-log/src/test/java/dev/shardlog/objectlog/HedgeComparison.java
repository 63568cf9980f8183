package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Prints a table of hedging policies at equal request rates. It runs only when named: {@code -Dtest=HedgeComparison}. */
class HedgeComparison {
    @Test
    void compare() {
        for (int[] size : new int[][] {{2, 60, 17}, {9, 240, 20}}) {
            int gap = size[2];
            row(size, "none", Tunings.hedged(gap, 0, 0));
            Uploader.secondCopy = true;
            row(size, "always two", Tunings.hedged(gap * 2, 0, 9));
            row(size, "second after 60", Tunings.hedged(gap * 18 / 10, 60, 9));
            row(size, "second after 100", Tunings.hedged(gap * 14 / 10, 100, 9));
            row(size, "second after 140", Tunings.hedged(gap * 12 / 10, 140, 9));
            Uploader.alsoCarry = true;
            for (int after : new int[] {60, 90, 120}) {
                row(size, "always two, and carry after " + after, Tunings.hedged(gap * 2, after, 0.5));
            }
            Uploader.alsoCarry = false;
            Uploader.secondCopy = false;
            Uploader.maxCopies = 2;
            row(size, "carry once, in the next object", Tunings.hedged(gap, 10, 1));
            Uploader.maxCopies = 4;
            for (int[] policy : new int[][] {{130, 100}, {100, 100}, {60, 100}, {30, 300}}) {
                row(
                        size,
                        "carry after " + policy[0] + ", budget " + policy[1] + "%",
                        Tunings.hedged(gap, policy[0], policy[1] / 100.0));
            }
        }
    }

    private static void row(int[] size, String name, ObjectTuning tuning) {
        List<LatencyTrial> trials = LongStream.range(0, 40)
                .boxed()
                .gather(Gatherers.mapConcurrent(8, seed -> LatencyTrial.run(seed, size[0], size[1], tuning)))
                .toList();
        double[] worst = trials.stream()
                .mapToDouble(LatencyTrial::worstShardP99Ms)
                .sorted()
                .toArray();
        double[] waits = trials.stream()
                .flatMapToDouble(trial -> Arrays.stream(trial.waitsMs()))
                .parallel()
                .sorted()
                .toArray();
        assertThat(waits).isNotEmpty();
        System.out.printf(
                ">> | %d | %s | %d | %.0f | %.2f | %.0f | %.0f | %.0f | %.0f |%n",
                size[0],
                name,
                tuning.minFlushGap().toMillis(),
                trials.stream()
                        .mapToDouble(LatencyTrial::putsPerSecond)
                        .average()
                        .orElseThrow(),
                trials.stream()
                        .mapToDouble(LatencyTrial::bytesPerByte)
                        .average()
                        .orElseThrow(),
                LatencyTrial.quantile(waits, 0.5),
                LatencyTrial.quantile(waits, 0.99),
                LatencyTrial.quantile(worst, 0.5),
                LatencyTrial.quantile(worst, 1));
    }
}
