package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.runtime.Done;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.TestAppender;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeBlocksTest {
    private static final int BLOCKS = 60;
    private static final int BLOCK_BYTES = 300 << 10;

    /** The blocks share their objects with those of other shards, so they are read in ranges. */
    @Test
    void readersOfOneByteWaitForRoomForTheirWholeBlock() {
        ObjectTuning tuning = ObjectTuning.DEFAULT.withMemory(56 << 20);
        Scene scene = new Scene(1, tuning);
        TestAppender appender = scene.open(0);
        scene.write(BLOCKS, BLOCK_BYTES, List.of(appender, scene.open(1), scene.open(2)));
        SimBucket.Rule gets = scene.bucket.hold(
                call -> call.verb() == SimBucket.Verb.GET && call.key().contains("/o-"));

        List<CompletableFuture<Done>> reads = IntStream.range(0, BLOCKS)
                .mapToObj(offset -> scene.verify(appender, offset, offset + 1, 1))
                .toList();
        scene.pass(100);

        assertThat((long) gets.hits() * BLOCK_BYTES).isPositive().isLessThanOrEqualTo(tuning.shareBytes());
        gets.lift();
        reads.forEach(scene.world::await);
    }
}
