package dev.shardlog.simulator.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.writer.WriterTuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriterLimitsTest {
    @ParameterizedTest
    @ValueSource(longs = {247, 256, 371, 384, 512, 1024, 4096, 65_536})
    void aWritersLimitsAddUpToLessThanItsHeap(long mebibytes) {
        long heap = mebibytes << 20;
        HeapPlan plan = new HeapPlan(heap);
        WriterTuning tuning = WriterTuning.of(new HeapPlan.Writer(plan));
        HeapPool pool = new HeapPool(plan.poolBytes());
        long unsavedAndPaced = tuning.unreleasedBytes() * 5 / 4;
        long connections = Math.max(48 << 20, heap / 8) / 8;

        assertThat(plan.idleBytes()
                        + tuning.tableBytes() * 34 / 32
                        + tuning.cacheBytes()
                        + unsavedAndPaced
                        + connections
                        + pool.keptForRequestsBytes())
                .as("the limits beside the largest tables")
                .isLessThan(heap);
        assertThat(plan.idleBytes() + plan.poolBytes() * 5 / 4 + unsavedAndPaced)
                .as("the limits beside the most requests")
                .isLessThan(heap);
    }

    @Test
    void aHeapUnderTheLeastIsRefusedByName() {
        HeapPlan.requireLeastHeap(256 << 20);

        assertThatThrownBy(() -> HeapPlan.requireLeastHeap(128 << 20))
                .hasMessageContainingAll("128 MiB", "at least 256 MiB", "heap_percent");
    }
}
