package dev.shardlog.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a store spends on old data, with files of 64 KiB in place of 128 MiB. */
class LongHistoryTest {
    private static final int SHARDS = 4;
    private static final Duration SETTLED = Duration.ofSeconds(20);

    private final World world = new World(1);
    private final SimDisk disk = new SimDisk(world.random());
    private final Set<SegmentId> dead = new HashSet<>();
    private final List<Block> written = new ArrayList<>();
    private SimNode node = world.start("broker", disk);
    private BlockStore store = open();
    private int fatesAsked;

    private BlockStore open() {
        return world.await(BlockStore.open(
                node,
                disk,
                StorageTuning.SMALL.withBusyFiles(StorageTuning.DEFAULT.busyFiles()),
                segment -> {
                    fatesAsked++;
                    return dead.contains(segment);
                },
                () -> Duration.ofDays(1)));
    }

    /** Fills about so many journal files with one segment of each shard. */
    private void fill(int number, int files) {
        for (int offset = 0; offset < 8 * files; offset++) {
            long at = offset;
            write(IntStream.range(0, SHARDS)
                    .mapToObj(shard -> Block.of(new SegmentId(shard, 1, number), at, 1, new byte[2000]))
                    .toList());
        }
    }

    private void write(List<Block> blocks) {
        world.await(store.write(Block.join(blocks), blocks));
        written.addAll(blocks);
    }

    @Test
    void agedFilesAreMergedSoThatExtentsAreFarFewerThanJournalFilesTimesSegments() throws IOException {
        fill(0, 64);
        assertThat(disk.filesWithData()).hasSizeGreaterThanOrEqualTo(64);
        world.runFor(SETTLED);
        assertThat(disk.filesWithData()).hasSizeLessThanOrEqualTo(9);
        node.kill();
        node = world.start("broker", disk);
        List<Startup.Found> found =
                world.await(Startup.load(node, disk, new EmptyFiles(disk), StorageTuning.SMALL.ioBytes()));
        assertThat(found).flatMap(file -> file.index().extents()).hasSizeLessThanOrEqualTo(9 * SHARDS);
        store = open();
        for (Block block : written) {
            assertThat(world.await(store.read(block.segment(), block.offset(), block.nextOffset(), 1)))
                    .isEqualTo(Block.join(List.of(block)));
        }
    }

    /** Fills ten journal files a second with a segment of each shard, and returns the files from before. */
    private List<String> stayBusy(int number, int shards, int seconds) {
        List<String> before = disk.filesWithData();
        for (int offset = 0; offset < 10 * seconds; offset++) {
            long at = offset;
            byte[] payload = new byte[StorageTuning.SMALL.fileBytes() / shards];
            write(IntStream.range(0, shards)
                    .mapToObj(shard -> Block.of(new SegmentId(shard, 1, number), at, 1, payload))
                    .toList());
            world.runFor(Duration.ofMillis(100));
        }
        return before;
    }

    @Test
    void aBusyBrokerWritesEachByteOnceUntilItsLoadFalls() {
        stayBusy(0, SHARDS, 2);
        List<String> first = stayBusy(1, SHARDS, 15);
        assertThat(disk.filesWithData()).containsAll(first).hasSizeGreaterThanOrEqualTo(170);

        world.runFor(Duration.ofMinutes(1));
        assertThat(disk.filesWithData()).hasSizeLessThanOrEqualTo(24);
    }

    @Test
    void aBusyBrokerMergesOldFilesThatAreRead() {
        stayBusy(0, SHARDS, 2);
        List<String> first = stayBusy(1, SHARDS, 5);
        world.await(store.read(new SegmentId(0, 1, 0), 0, 20, 1 << 20));

        stayBusy(2, SHARDS, 5);
        assertThat(disk.filesWithData()).filteredOn(first::contains).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void aBusyBrokerMergesOnceItsExtentsTakeTooMuchMemory() {
        stayBusy(0, 1024, 2);
        List<String> first = stayBusy(1, 1024, 22);
        assertThat(disk.filesWithData()).containsAll(first);

        stayBusy(2, 1024, 6);
        assertThat(disk.filesWithData()).filteredOn(first::contains).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void theOldestFilesDieWithoutBeingCopiedButALaggardPinsLittle() {
        fill(0, 4);
        world.runFor(SETTLED);
        List<String> oldest = disk.filesWithData();
        fill(1, 160);
        world.runFor(Duration.ofMinutes(1));
        List<String> all = disk.filesWithData();
        for (int shard = 0; shard < SHARDS; shard++) {
            assertThat(disk.filesWithData()).isEqualTo(all);
            dead.add(new SegmentId(shard, 1, 0));
            world.runFor(SETTLED);
        }
        assertThat(disk.filesWithData()).isSubsetOf(all).doesNotContainAnyElementsOf(oldest);

        long usedBytes = disk.usedBytes();
        IntStream.range(1, SHARDS).forEach(shard -> dead.add(new SegmentId(shard, 1, 1)));
        world.runFor(SETTLED);
        assertThat(disk.usedBytes()).isLessThan(usedBytes / 3);
    }

    @Test
    void aFullDiskStillHasRoomToFreePartOfAMergedFile() {
        fill(0, 16);
        world.runFor(SETTLED);
        disk.setCapacity(disk.usedBytes() + (1 << 20));
        for (int number = 1; !store.isFull(); number++) {
            fill(number, 1);
            world.runFor(SETTLED);
        }
        dead.add(new SegmentId(0, 1, 0));
        dead.add(new SegmentId(1, 1, 0));
        world.runUntil(SETTLED, "room for appends", () -> !store.isFull());
    }

    @Test
    void lookingForDeadSegmentsCostsTheSameHoweverManyAreHeld() {
        List<Block> blocks = IntStream.range(0, 10_000)
                .mapToObj(number -> Block.of(new SegmentId(0, 1, number), 0, 1, new byte[1]))
                .toList();
        write(blocks);
        fatesAsked = 0;
        world.runFor(Duration.ofSeconds(1));
        assertThat(fatesAsked).isBetween(1, 2600);
        blocks.forEach(block -> dead.add(block.segment()));
        world.runFor(SETTLED);
        assertThat(disk.filesWithData()).isEmpty();
    }
}
