package dev.shardlog.broker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ReadsTest {
    @Test
    void aReadWhoseReaderHasGivenUpNeverReachesTheDisk() {
        World world = new World(1);
        SimDisk disk = new SimDisk(world.random());
        SimNode node = world.start("broker", disk);
        Duration never = Duration.ofDays(1);
        BlockStore store = world.await(BlockStore.open(
                node,
                disk,
                new StorageTuning(1 << 20, 8 << 10, 1 << 20, 0, Duration.ZERO, never, never, 1, 1),
                segment -> false));
        Block block = Block.of(new SegmentId(0, 1, 0), 0, 1, new byte[1000]);
        byte[] bytes = Block.join(List.of(block));
        world.await(store.write(bytes, List.of(block)));
        world.runFor(Duration.ofSeconds(1));
        long before = disk.bytesRead();

        CompletableFuture<byte[]> stale = store.read(block.segment(), 0, 1, 1 << 20);
        node.pause();
        world.runFor(node.timings().brokerRead().plusMillis(1));
        node.resume();

        assertThatThrownBy(() -> world.await(stale))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.OVERLOADED));
        assertThat(disk.bytesRead()).isEqualTo(before);
        assertThat(world.await(store.read(block.segment(), 0, 1, 1 << 20))).isEqualTo(bytes);
    }
}
