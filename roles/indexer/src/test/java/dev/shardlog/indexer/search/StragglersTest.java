package dev.shardlog.indexer.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A partition's answer is overdue when those of the others came long ago. All times are simulated. */
class StragglersTest {
    private final SearchTier tier = new SearchTier(1);

    @Test
    void aCheapSearchLeavesAFrozenReplicaBeforeTheUsualDelay() {
        tier.indexers.keySet().forEach(name -> tier.slowness.put(name, 0.05));
        tier.indexers.get("indexer-0").pause();
        tier.offer("shop", 60, Duration.ofSeconds(1));
        tier.world.runFor(Duration.ofSeconds(2));

        double[] millis = tier.millis(result -> result.refusal() == null);
        assertThat(tier.unfinished).isZero();
        assertThat(millis).hasSameSizeAs(tier.results);
        assertThat(millis[millis.length - 1]).isBetween(3.0, 15.0);
    }

    /** In a flood of feeds, a collector stops each indexer for about 15 ms in every 100. */
    @Test
    @KnownBug(id = "hang-2010", failsWith = "p99 with pauses")
    void shortPausesOfEveryReplicaLeaveSearchesWithinTwiceTheirUsualTime() {
        tier.indexers.keySet().forEach(name -> tier.slowness.put(name, 0.05));
        tier.offer("shop", 200, Duration.ofSeconds(2));
        tier.world.runFor(Duration.ofSeconds(3));
        double usual = tier.p99(result -> true);
        tier.results.clear();

        int phaseMs = 0;
        for (SimNode indexer : tier.indexers.values()) {
            phaseMs = (phaseMs + 37) % 100;
            for (int atMs = phaseMs; atMs < 2000; atMs += 100) {
                tier.world.after(Duration.ofMillis(atMs), indexer::pause);
                tier.world.after(Duration.ofMillis(atMs + 15), indexer::resume);
            }
        }
        tier.offer("shop", 200, Duration.ofSeconds(2));
        tier.world.runFor(Duration.ofSeconds(3));
        assertThat(tier.p99(result -> true)).as("p99 with pauses").isLessThan(2 * usual);
    }

    @Test
    void aSearchThatIsSlowEverywhereIsNotSentTwiceForThat() {
        tier.indexers.keySet().forEach(name -> tier.slowness.put(name, 0.8));
        tier.offer("shop", 60, Duration.ofSeconds(5));
        tier.world.runFor(Duration.ofSeconds(6));

        int partitions = tier.state.layout().partitions().size();
        assertThat((double) tier.messages / tier.results.size()).isBetween(2.0 * partitions, 2.04 * partitions);
    }
}
