package dev.shardlog.cluster.backends;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Chain;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ShardOrderTest {
    private final ShardOrder lineup = new ShardOrder();

    private List<Double> ranks(String... owners) {
        List<Shard> shards = IntStream.range(0, owners.length)
                .mapToObj(number -> new Shard(number, owners[number], "", 0, "", Chain.EMPTY))
                .toList();
        return shards.stream().map(shard -> lineup.rank(shard.number(), shards)).toList();
    }

    @Test
    void shardsAreEvenlySpacedWithEachWritersTogetherAsOwnersChange() {
        assertThat(ranks("w2", "w1", "w2", "w1")).containsExactly(0.625, 0.125, 0.875, 0.375);
        assertThat(ranks("w1", "w1", "w2", "w1")).containsExactly(0.125, 0.375, 0.875, 0.625);
    }

    @Test
    void aNodeThatHasNotHeardOfTheShardsStillGetsAnAnswer() {
        assertThat(lineup.rank(3, List.of())).isZero();
    }
}
