package dev.shardlog.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.MemoryQueue;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentCopyTest {
    private static final int BLOCK_BYTES = 10_000;
    private static final int BLOCKS = 3;
    private static final Placement PLACE = new Placement(List.of(new Placement.Holder("server", 1)));

    private final World world = new World(1);
    private final SimNode node = world.start("coordinator");
    private long unconfirmedBytes;
    private long mostUnconfirmedBytes;
    private int appended;

    /** Its segments have one block at each offset, and it takes a second to confirm one. */
    private final class SlowBackend implements Backend {
        @Override
        public Optional<Placement> place(int shard) {
            return Optional.of(PLACE);
        }

        @Override
        public Loglet loglet(SegmentId segment, Placement placement) {
            return new Loglet() {
                @Override
                public Appender open(Listener listener) {
                    return new SlowAppender(listener);
                }

                @Override
                public CompletableFuture<Long> findTail() {
                    return completedFuture((long) BLOCKS);
                }

                @Override
                public CompletableFuture<List<Block>> read(long offset, long limit, int maxBytes) {
                    return completedFuture(
                            List.of(Block.of(segment, offset, 1, new byte[BLOCK_BYTES - Block.HEADER_BYTES])));
                }
            };
        }
    }

    private final class SlowAppender implements Loglet.Appender {
        private final Loglet.Listener listener;

        SlowAppender(Loglet.Listener listener) {
            this.listener = listener;
        }

        @Override
        public void append(Block block) {
            appended++;
            unconfirmedBytes += block.size();
            mostUnconfirmedBytes = Math.max(mostUnconfirmedBytes, unconfirmedBytes);
            node.schedule(Duration.ofSeconds(1), () -> {
                unconfirmedBytes -= block.size();
                listener.durable(block.nextOffset());
            });
        }

        @Override
        public void close() {}
    }

    @Test
    void copiesThatRunTogetherShareOneBudget() {
        int shards = 10;
        MemoryQueue memory = new MemoryQueue(node, 2 * BLOCK_BYTES);
        Backend backend = new SlowBackend();
        List<CompletableFuture<Done>> copies = IntStream.range(0, shards)
                .mapToObj(shard -> SegmentCopy.run(
                        node,
                        memory,
                        name -> backend,
                        Segment.open(new SegmentId(shard, 1, 0), "old", PLACE, 0)
                                .ended(new Segment.End(BLOCKS, 0, 0)),
                        Chain.copyId(shard, 0),
                        new Destination("new", PLACE),
                        () -> 1 << 20))
                .toList();
        world.await(Futures.all(copies));

        assertThat(appended).isEqualTo(shards * BLOCKS);
        assertThat(mostUnconfirmedBytes).isEqualTo(2 * BLOCK_BYTES);
    }
}
