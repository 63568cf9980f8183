package dev.shardlog.indexer.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.World;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointPaceTest {
    @ParameterizedTest
    @CsvSource({
        "1, false, false, 14",
        "1, false, true, 4",
        "6, false, false, 15",
        "6, true, false, 90",
        "6, true, true, 15",
        "20, true, false, 120",
        "600, false, false, 15"
    })
    void theRestGrowsWithTheCost(int tookSeconds, boolean behind, boolean freesMuch, int restSeconds) {
        World world = new World(1);
        CheckpointPace pace = new CheckpointPace(world.start("indexer"));
        Duration period = Duration.ofSeconds(15);
        pace.begin();
        world.runFor(Duration.ofSeconds(tookSeconds));
        assertThat(pace.isDue(period, behind, freesMuch)).isFalse();
        pace.end();

        world.runFor(Duration.ofSeconds(restSeconds).minusMillis(100));
        assertThat(pace.isDue(period, behind, freesMuch)).isFalse();
        world.runFor(Duration.ofMillis(200));
        assertThat(pace.isDue(period, behind, freesMuch)).isTrue();
    }
}
