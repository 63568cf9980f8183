package dev.shardlog.indexer.search;

import static org.assertj.core.api.Assertions.assertThat;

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

    @Test
    void aSearchThatIsSlowEverywhereIsNotSentTwiceForThat() {
        tier.indexers.keySet().forEach(name -> tier.slowness.put(name, 0.8));
        tier.offer("shop", 60, Duration.ofSeconds(5));
        tier.world.runFor(Duration.ofSeconds(6));

        int partitions = tier.state.layout().partitions().size();
        assertThat((double) tier.messages / tier.results.size()).isBetween(2.0 * partitions, 2.04 * partitions);
    }
}
