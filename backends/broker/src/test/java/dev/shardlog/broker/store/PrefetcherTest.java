package dev.shardlog.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PrefetcherTest {
    private static final int SHARDS = 128;
    private static final int ROUNDS = 8;
    private static final int FILE_BYTES = SHARDS * ROUNDS * 1000;

    private final World world = new World(1);
    private final SimDisk disk = new SimDisk(world.random());
    private final Duration never = Duration.ofDays(1);
    private final BlockStore store = world.await(BlockStore.open(
            world.start("broker", disk),
            disk,
            new StorageTuning(FILE_BYTES, 8 << 10, 1 << 20, 0, Duration.ZERO, never, never, 1, 1, 1),
            segment -> false,
            () -> Duration.ofDays(1)));

    PrefetcherTest() {
        for (int round = 0; round < ROUNDS; round++) {
            int offset = round;
            List<Block> blocks = IntStream.range(0, SHARDS)
                    .mapToObj(shard -> block(shard, offset))
                    .toList();
            world.await(store.write(Block.join(blocks), blocks));
        }
        world.runFor(Duration.ofSeconds(1));
    }

    private static Block block(int shard, int offset) {
        return Block.of(new SegmentId(shard, 1, 0), offset, 1, new byte[1000]);
    }

    /** For each of the first shards in turn, whether reading it took the whole file off the disk. */
    private List<Boolean> prefetches(int shards, int maxBytes) {
        List<Boolean> whole = new ArrayList<>();
        for (int shard = 0; shard < shards; shard++) {
            List<Block> blocks = new ArrayList<>();
            for (int offset = 0; offset < ROUNDS; offset++) {
                blocks.add(block(shard, offset));
            }
            long before = disk.bytesRead();
            assertThat(world.await(store.read(new SegmentId(shard, 1, 0), 0, ROUNDS, maxBytes)))
                    .isEqualTo(Block.join(blocks));
            whole.add(disk.bytesRead() - before >= FILE_BYTES);
        }
        return whole;
    }

    @Test
    void aFileIsReadWholeOnceAndOnlyWhenManyShardsWantIt() {
        assertThat(prefetches(SHARDS, 1 << 20)).startsWith(false, false, false).containsOnlyOnce(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPrefetchRestsOnlyBesideAppends(boolean appends) {
        disk.setMaxDelay(Duration.ofNanos(10_000));
        if (appends) {
            appendFrom(0);
        }
        long startNs = world.nowNs();

        assertThat(prefetches(SHARDS, 1 << 20)).contains(true);

        Duration took = Duration.ofNanos(world.nowNs() - startNs);
        assertThat(took.compareTo(Duration.ofMillis(4)) > 0).as("after " + took).isEqualTo(appends);
    }

    private void appendFrom(int offset) {
        List<Block> blocks = List.of(Block.of(new SegmentId(SHARDS, 1, 0), offset, 1, new byte[1]));
        var _ = store.write(Block.join(blocks), blocks);
        world.after(Duration.ofNanos(50_000), () -> appendFrom(offset + 1));
    }

    @Test
    void aTakeoverWaitsForNoPrefetch() {
        assertThat(prefetches(SHARDS, BlockStore.SMALL_READ_BYTES)).containsOnly(false);
    }
}
