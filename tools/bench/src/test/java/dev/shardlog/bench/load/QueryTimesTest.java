package dev.shardlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.bench.scenario.Curve;
import dev.shardlog.bench.scenario.Scenario;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryTimesTest {
    @ParameterizedTest
    @ValueSource(ints = {2000, 20_000})
    void climbsToAMultipleOfWhatIsServedAndReturnsToTheRate(int capacity) {
        QueryTimes times = new QueryTimes(
                new Scenario.Queries(
                        new Curve(new double[][] {{0, 100}}),
                        new Curve(new double[][] {{10, 3}, {10, 0}}),
                        new Scenario.QueryMix(1, 0, 0, 0, 0, 0, 0),
                        null),
                12,
                1);
        SplittableRandom random = new SplittableRandom(1);
        int[] offered = new int[12];
        for (double atS = times.next(0, random); atS < 12; atS = times.next(atS, random)) {
            if (++offered[(int) atS] <= capacity) {
                times.answered(atS);
            }
        }
        assertThat((double) offered[9] / capacity).isBetween(2.9, 3.1);
        assertThat(offered[11]).isBetween(70, 130);
    }
}
