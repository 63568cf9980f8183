package dev.shardlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.NavigableMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code recover} of 256 shards from the bucket alone. */
@Tag("slow")
class RecoverManyShardsTest extends RecoverFixture {
    @ParameterizedTest
    @ValueSource(strings = {"objects", "brokers"})
    void manyShardsTakeWritesAgainAfterASwitchToObjects(String first) throws Exception {
        create("--shards 256 --backend " + first);
        if (first.equals("brokers")) {
            // Their first segments are to be lost, which a copy in the bucket would prevent.
            terminal.succeeds("set archive=off");
        }
        keepToObjects();
        loadEveryShard("before");
        loseAllButTheBucket();
        assertThat(terminal.succeeds("recover --accept-loss")).doesNotContain(": positions");
        startAndLoadAgain();
    }

    @Test
    void manyShardsKeepTheBrokersWritesAndTakeMoreAtTheDefaults() throws Exception {
        create("--shards 256");
        Map<Integer, NavigableMap<Long, String>> acked = loadEveryShard("before");
        terminal.succeeds("switch --to objects");
        awaitNoneOnBrokers();
        awaitCopyOfTheBrokersLog();
        loseAllButTheBucket();
        terminal.succeeds("recover --accept-loss");
        startAndLoadAgain();
        acked.forEach(
                (shard, ids) -> assertThat(log(shard, 0, ids.lastKey() + 1)).isEqualTo(ids));
    }

    private void startAndLoadAgain() {
        terminal.succeeds("up");
        loadEveryShard("after");
        assertThat(documents()).hasSize(8000);
    }
}
