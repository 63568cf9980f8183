package dev.shardlog.bench.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WaitsTest {
    private final Waits waits = new Waits();

    @Test
    void waitsBelongToWhenTheyFellDue() {
        waits.record(-1, 9, 1000);
        waits.record(0.5, 0.002, 990);
        waits.record(1.25, 0.3, 9);
        waits.record(1.75, 5, 1);
        Spread all = Spread.of(List.of(waits), 0, Double.POSITIVE_INFINITY);
        assertThat(all.count()).isEqualTo(1000);
        assertThat(all.p99()).isCloseTo(2, withinPercentage(0.2));
        assertThat(all.max()).isCloseTo(5000, withinPercentage(0.2));
        assertThat(new Figure.Quantile(0.99, Spread.bySecond(List.of(waits), 0, 3, 3)).value())
                .isCloseTo(5000, withinPercentage(0.2));
        assertThat(waits.p99(1, 1.5)).isCloseTo(300, withinPercentage(0.01));
        assertThat(waits.p99(2, 3)).isNaN();
    }

    @Test
    void whatNeverFinishesIsInfinite() {
        waits.record(0, 0.001, 98);
        waits.record(0, Double.POSITIVE_INFINITY, 2);
        Spread all = Spread.of(List.of(waits), 0, 1);
        assertThat(all.unfinished()).isEqualTo(2);
        assertThat(all.p50()).isFinite();
        assertThat(all.p99()).isInfinite();
        assertThat(waits.p99(0, 1)).isInfinite();
    }

    @Test
    void aCounterCarriesOnOverARestart() {
        Counter counter = new Counter();
        counter.sample(0, Map.of("a", 100L));
        counter.sample(1, Map.of("a", 150L));
        counter.sample(2, Map.of("a", 10L));
        assertThat(counter.between(0.5, 9)).isEqualTo(35);
    }
}
