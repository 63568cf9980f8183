package dev.shardlog.gateway.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StuckJobTest {
    private static final long HEAP = 256 << 20;
    private static final long BATCH = 4 << 20;

    private final World world = new World(1);
    private final HeapPool pool = new HeapPool(new HeapPlan(HEAP).poolBytes());
    private final JobMemory memory =
            new JobMemory(world.start("gateway"), new SearchMemory(new HeapPlan(HEAP).searchBytes(), pool));

    @Test
    void aJobWhoseStepsNeverEndHoldsUpNoOther() {
        JobMemory.Part stuck = memory.new Part();
        for (int step = 0; step < 16; step++) {
            var _ = stuck.copying(BATCH, CompletableFuture::new);
        }

        CompletableFuture<Done> other = memory.new Part().copying(BATCH, Done::now);
        world.runFor(Duration.ofSeconds(1));

        assertThat(other).isCompletedWithValue(Done.DONE);
        assertThat(pool.freeBytes()).isGreaterThan(new HeapPlan(HEAP).poolBytes() / 2);
    }
}
