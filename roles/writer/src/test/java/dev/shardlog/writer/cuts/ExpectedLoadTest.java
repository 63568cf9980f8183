package dev.shardlog.writer.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ExpectedLoadTest {
    private final World world = new World(1);
    private final ExpectedLoad load = new ExpectedLoad(world.start("writer"));

    private double after(int seconds, long... bytesPerS) {
        double expected = 0;
        for (int second = 0; second < seconds; second++) {
            world.runFor(Duration.ofSeconds(1));
            expected = load.endPeriod(LongStream.of(bytesPerS).summaryStatistics(), 100);
        }
        return expected;
    }

    @Test
    void aHotShardDoesNotStandForTheOthers() {
        assertThat(after(1, 10, 500, 10)).isEqualTo(1000);
    }

    @Test
    void itRisesAtOnceAndFallsOnlyAfterALargeAndLastingDrop() {
        assertThat(after(1, 10)).isEqualTo(1000);
        assertThat(after(1, 20)).isEqualTo(2000);
        assertThat(after(100, 15)).isEqualTo(2000);
        assertThat(after(20, 10)).isEqualTo(2000);
        assertThat(after(20, 10)).isEqualTo(1000);
    }
}
