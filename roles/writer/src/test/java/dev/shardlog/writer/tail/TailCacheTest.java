package dev.shardlog.writer.tail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.log.Batch;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TailCacheTest {
    private static final int LIMIT_BYTES = 4000;
    private static final int SHARDS = 3;

    private final SplittableRandom random = new SplittableRandom(1);
    private final TailCache cache = new TailCache(LIMIT_BYTES);

    @Test
    void aReadGivesTheRightBatchesOrNoneThroughWrapsHugeBlocksAndLostShards() {
        List<List<Batch>> logs =
                Stream.<List<Batch>>generate(ArrayList::new).limit(SHARDS).toList();
        int hits = 0;
        int misses = 0;
        for (int step = 0; step < 20_000; step++) {
            int shard = random.nextInt(SHARDS);
            List<Batch> log = logs.get(shard);
            if (random.nextInt(100) == 0) {
                cache.forget(shard);
                log.clear();
            }
            cache.follow(shard);
            int payloadBytes = random.nextInt(random.nextInt(50) == 0 ? 2 * LIMIT_BYTES : 200);
            log.add(batch(shard, log.isEmpty() ? step : log.getLast().next(), payloadBytes));
            cache.add(shard, log.getLast());

            List<Batch> wanted = log.subList(Math.max(0, log.size() - 1 - random.nextInt(12)), log.size());
            int maxBytes = random.nextInt(1000);
            TailCache.Run run = cache.read(shard, wanted.getFirst().next() - 1, maxBytes);
            if (run.blocks().length == 0) {
                misses++;
                assertThat(wanted.size() > 1 || payloadBytes > LIMIT_BYTES - 100)
                        .as("the newest batch is kept if it fits")
                        .isTrue();
            } else {
                hits++;
                assertThat(run.position()).isEqualTo(wanted.getFirst().position());
                assertThat(run.blocks()).isEqualTo(joinUpTo(wanted, maxBytes));
            }
        }
        assertThat(hits).isGreaterThan(5000);
        assertThat(misses).isGreaterThan(1000);
    }

    @Test
    void aReadFarBehindCostsWhatItReturns() {
        TailCache large = new TailCache(1 << 20);
        large.follow(0);
        List<Batch> log = new ArrayList<>();
        for (int made = 0; made < 30_000; made++) {
            log.add(batch(0, log.isEmpty() ? 0 : log.getLast().next(), random.nextInt(20)));
            large.add(0, log.getLast());
        }
        for (int read = 0; read < 1000; read++) {
            List<Batch> wanted = log.subList(log.size() - 1 - random.nextInt(10_000), log.size());
            int maxBytes = random.nextInt(5000);
            assertThat(large.read(0, wanted.getFirst().next() - 1, maxBytes).blocks())
                    .isEqualTo(joinUpTo(wanted, maxBytes));
            assertThat(large.read(0, read, maxBytes).blocks()).isEmpty();
        }
        assertThat(large.steps()).as("the batches walked over").isLessThan(1000 * 300);
    }

    private Batch batch(int shard, long position, int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        random.nextBytes(payload);
        return new Batch(position, Block.of(new SegmentId(shard, 1, 1), position, 1 + random.nextInt(5), payload));
    }

    private static byte[] joinUpTo(List<Batch> batches, int maxBytes) {
        List<Block> blocks = new ArrayList<>();
        int bytes = 0;
        for (Batch batch : batches) {
            bytes += batch.block().size();
            if (bytes <= maxBytes || blocks.isEmpty()) {
                blocks.add(batch.block());
            }
        }
        return Block.join(blocks);
    }
}
