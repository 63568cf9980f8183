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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReadsTest {
    private static final SegmentId SEGMENT = new SegmentId(0, 1, 0);
    private static final Duration NEVER = Duration.ofDays(1);

    private final World world = new World(1);
    private final SimDisk disk = new SimDisk(world.random());
    private final SimNode node = world.start("broker", disk);
    private final BlockStore store = world.await(BlockStore.open(
            node,
            disk,
            new StorageTuning(1 << 20, 8 << 10, 1 << 20, 0, Duration.ZERO, NEVER, NEVER, 1, 1, 1),
            segment -> false,
            () -> Duration.ofDays(1)));

    private byte[] storeBlockOf(int payloadBytes) {
        Block block = Block.of(SEGMENT, 0, 1, new byte[payloadBytes]);
        byte[] bytes = Block.join(List.of(block));
        world.await(store.write(bytes, List.of(block)));
        world.runFor(Duration.ofSeconds(1));
        return bytes;
    }

    /** What has come off the disk and has not been answered is in the heap. */
    @ParameterizedTest
    @CsvSource({"1, 500, 70", "13, 16, 30"})
    void readersOfOneByteAreChargedTheirWholeBlock(int blockMebibytes, int readers, long mostMebibytes) {
        int blockBytes = storeBlockOf(blockMebibytes << 20).length;
        long before = disk.bytesRead();
        List<Long> inHand = new ArrayList<>();

        Stream.generate(() -> store.read(SEGMENT, 0, 1, 1).thenAccept(answer -> {
                    assertThat(answer).hasSize(blockBytes);
                    inHand.add(disk.bytesRead() - before - (long) inHand.size() * blockBytes);
                }))
                .limit(readers)
                .toList()
                .forEach(world::await);

        assertThat(Collections.max(inHand)).isLessThan(mostMebibytes << 20);
    }

    @Test
    void aTakeoverPassesTheReadersOfLargeBlocks() {
        storeBlockOf(13 << 20);
        List<CompletableFuture<Integer>> readers = Stream.generate(
                        () -> store.read(SEGMENT, 0, 1, 1).thenApply(answer -> answer.length))
                .limit(40)
                .toList();
        world.runUntil(
                NEVER, "a refusal", () -> readers.stream().anyMatch(CompletableFuture::isCompletedExceptionally));

        world.await(store.readUrgently(SEGMENT, 0, 1, 1));

        assertThat(readers).filteredOn(reader -> !reader.isDone()).hasSizeGreaterThan(8);
    }

    @Test
    void aReadWhoseReaderHasGivenUpNeverReachesTheDisk() {
        byte[] bytes = storeBlockOf(1000);
        long before = disk.bytesRead();

        CompletableFuture<byte[]> stale = store.read(SEGMENT, 0, 1, 1 << 20);
        node.pause();
        world.runFor(node.timings().brokerRead().plusMillis(1));
        node.resume();

        assertThatThrownBy(() -> world.await(stale))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.OVERLOADED));
        assertThat(disk.bytesRead()).isEqualTo(before);
        assertThat(world.await(store.read(SEGMENT, 0, 1, 1 << 20))).isEqualTo(bytes);
    }
}
