package dev.shardlog.broker.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.StoredBlocks;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

/** What a store writes it reads back, and whatever happens to its files it never returns anything else. */
class StoredFormatTest {
    private static final int SEGMENTS = 3;
    private static final SegmentId VICTIM = new SegmentId(7, 1, 0);

    /** A store on a simulated disk. */
    private static final class Bench {
        final World world = new World(1);
        final SimDisk disk = new SimDisk(world.random());
        SimNode node;
        BlockStore store;

        void restart() {
            if (node != null) {
                node.kill();
            }
            node = world.start("broker", disk);
            store = world.await(
                    BlockStore.open(node, disk, StorageTuning.SMALL, segment -> false, () -> Duration.ofDays(1)));
        }

        void write(List<Block> blocks) {
            for (int at = 0; at < blocks.size(); at += 5) {
                List<Block> batch = blocks.subList(at, Math.min(blocks.size(), at + 5));
                world.await(store.write(Block.join(batch), batch));
            }
        }

        void overwrite(String name, long position, byte[] bytes) throws IOException {
            disk.open(name).write(position, ByteBuffer.wrap(bytes));
        }

        /** Counts the blocks that come back. Each must come back exactly, or be refused as unknown. */
        long countReadable(List<Block> blocks) {
            return blocks.stream().filter(this::isReadable).count();
        }

        long countOnDisk(List<Block> blocks) {
            List<String> stored = disk.list().stream()
                    .flatMap(name -> StoredBlocks.in(name, disk.peek(name)).values().stream())
                    .map(block -> new String(Block.join(List.of(block)), ISO_8859_1))
                    .toList();
            return blocks.stream()
                    .map(block -> new String(Block.join(List.of(block)), ISO_8859_1))
                    .filter(stored::contains)
                    .count();
        }

        private boolean isReadable(Block block) {
            try {
                byte[] read = world.await(store.read(block.segment(), block.nextOffset() - 1, block.nextOffset(), 1));
                assertThat(read).isEqualTo(Block.join(List.of(block)));
                return true;
            } catch (Failure refusal) {
                assertThat(refusal.kind()).isEqualTo(Failure.Kind.UNKNOWN);
                return false;
            }
        }
    }

    /** Blocks of a few segments in turn, at offsets beyond 32 bits. */
    private static List<Block> blocks(List<Integer> payloadSizes) {
        List<Block> blocks = new ArrayList<>();
        for (int size : payloadSizes) {
            int index = blocks.size();
            byte[] payload = new byte[size];
            Arrays.fill(payload, (byte) index);
            blocks.add(Block.of(new SegmentId(index % SEGMENTS, 2, 5), (1L << 33) + index / SEGMENTS * 2L, 2, payload));
        }
        return blocks;
    }

    @Property(seed = "1", tries = 60)
    void blocksWrittenInAnyOrderAndTwiceAreReadBackFromEveryLayout(
            @ForAll @Size(min = 1, max = 60) List<@IntRange(max = 20_000) Integer> sizes, @ForAll long seed) {
        List<Block> blocks = blocks(sizes);
        List<Block> arrivals = new ArrayList<>(blocks);
        arrivals.addAll(blocks.subList(0, blocks.size() / 4));
        Collections.shuffle(arrivals, new SplittableRandom(seed));
        Bench bench = new Bench();
        bench.restart();
        bench.write(arrivals);
        assertThat(bench.countReadable(blocks)).isEqualTo(blocks.size());

        bench.disk.losePower();
        bench.restart();
        assertThat(bench.countReadable(blocks)).isEqualTo(blocks.size());

        List<String> journals = bench.disk.list();
        bench.world.runFor(Duration.ofSeconds(10));
        assertThat(bench.disk.list()).doesNotContainAnyElementsOf(journals);
        bench.restart();
        assertThat(bench.countReadable(blocks)).isEqualTo(blocks.size());
        assertThat(bench.store.figures()).containsEntry("damaged_files_found", 0L);
    }

    @Property(seed = "2", tries = 400)
    void mangledFilesNeverCrashTheStoreOrYieldAWrongBlock(@ForAll long seed) throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        List<Block> blocks = blocks(random.ints(40, 0, 5000).boxed().toList());
        Bench bench = new Bench();
        bench.restart();
        bench.write(blocks);
        bench.world.runFor(Duration.ofSeconds(random.nextInt(2) * 5L));
        for (int blow = random.nextInt(1, 6); blow > 0; blow--) {
            String name = bench.disk.list().get(random.nextInt(bench.disk.list().size()));
            long size = bench.disk.open(name).size();
            byte[] noise = new byte[1 << random.nextInt(13)];
            random.nextBytes(noise);
            switch (random.nextInt(4)) {
                case 0 -> bench.disk.open(name).truncate(random.nextLong(size + 1));
                case 1 -> bench.overwrite(name, random.nextLong(size + 1), noise);
                case 2 -> bench.overwrite(name, random.nextLong(size / 4096 + 1) * 4096 + random.nextInt(40), noise);
                default -> bench.overwrite(name, random.nextLong(size + 1), new byte[noise.length]);
            }
        }
        if (random.nextBoolean()) {
            bench.restart();
        }
        long beforeSalvage = bench.countReadable(blocks);
        bench.world.runFor(Duration.ofSeconds(10));
        long readable = bench.countReadable(blocks);
        assertThat(readable).isGreaterThanOrEqualTo(beforeSalvage).isEqualTo(bench.countOnDisk(blocks));
        bench.store.releaseSalvaged();
        bench.world.runFor(Duration.ofSeconds(10));

        assertThat(bench.countReadable(blocks)).isEqualTo(readable);
        assertThat(blocks.stream()
                        .filter(block -> bench.store.held(block.segment()).contains(block.offset())))
                .hasSize((int) readable);
    }

    /** A block whose payload is full of well-formed blocks of another segment. */
    private static List<Block> forgery(int offset) {
        byte[] payload = Block.join(Collections.nCopies(300, Block.of(VICTIM, 0, 1, new byte[30])));
        return List.of(Block.of(new SegmentId(0, 1, 0), offset, 1, payload));
    }

    @Test
    void aPayloadIsNotTakenForABlockWhenItsOwnBlockIsTorn() throws IOException {
        Bench bench = new Bench();
        bench.restart();
        bench.write(forgery(0));
        bench.overwrite(bench.disk.list().getFirst(), FileFrames.FIRST_AT, new byte[Disk.SECTOR_BYTES]);
        bench.restart();

        assertThat(bench.store.held(VICTIM).spans()).isEmpty();
    }

    @Test
    void aPayloadIsNotTakenForABlockWhenItIsLeftOverInARecycledFile() {
        Bench bench = new Bench();
        bench.restart();
        for (int offset = 0; offset < 40; offset++) {
            bench.write(forgery(offset));
            bench.world.runFor(Duration.ofMillis(200));
        }
        bench.write(blocks(List.of(1)));
        bench.restart();

        assertThat(bench.store.held(VICTIM).spans()).isEmpty();
        assertThat(bench.store.held(new SegmentId(0, 1, 0))).isEqualTo(OffsetSet.of(0, 40));
    }

    @Test
    void aPayloadIsNotTakenForABlockWhenItsFileHasLostItsHeader() throws IOException {
        Bench bench = new Bench();
        bench.restart();
        bench.write(forgery(0));
        for (String name : bench.disk.list()) {
            bench.overwrite(name, 0, new byte[FileFrames.FIRST_AT + Disk.SECTOR_BYTES]);
        }
        bench.restart();

        assertThat(bench.store.held(VICTIM).spans()).isEmpty();
    }

    /** One frame of these blocks in an open journal, as 0.2.0 wrote it, with a flipped bit in each of these bytes of the first. */
    private static Bench damagedFormatOne(List<Block> blocks, int... flipped) throws IOException {
        long id = 7;
        byte[] body = Block.join(blocks);
        IntStream.of(flipped).forEach(at -> body[at] ^= 1);
        ByteBuffer header =
                ByteBuffer.allocate(33).putInt(0).putInt(0x534C424B).putInt(1).putLong(id);
        ByteBuffer frame = ByteBuffer.allocate(FileFrames.HEADER_BYTES)
                .putInt(0)
                .putLong(id)
                .putInt(FileFrames.FIRST_AT)
                .putInt(body.length);
        Bench bench = new Bench();
        bench.overwrite(DataFile.nameOf(id), 0, Bytes.stamp(header.array()));
        bench.overwrite(DataFile.nameOf(id), FileFrames.FIRST_AT, Bytes.stamp(frame.array()));
        bench.overwrite(DataFile.nameOf(id), FileFrames.FIRST_AT + FileFrames.HEADER_BYTES, body);
        bench.restart();
        return bench;
    }

    @Test
    void inFormatOneNoPayloadIsTakenForABlockAndOneFlipCostsOnlyItsBlock() throws IOException {
        List<Block> blocks = new ArrayList<>(forgery(0));
        List<Block> sound = blocks(List.of(10, 20));
        blocks.addAll(sound);
        for (int at = 0; at <= Block.HEADER_BYTES; at++) {
            Bench bench = damagedFormatOne(blocks, at);
            assertThat(bench.store.held(VICTIM).spans()).isEmpty();
            assertThat(bench.countReadable(sound))
                    .as("after a flip in byte %d", at)
                    .isEqualTo(sound.size());
            assertThat(damagedFormatOne(blocks, at, 100, 200).store.held(VICTIM).spans())
                    .isEmpty();
        }
    }

    @Test
    void anExtentLargerThanAStepOrThanOneIndexListIsRegroupedWhole() {
        List<Block> large = IntStream.range(0, 5)
                .mapToObj(offset -> Block.of(new SegmentId(9, 1, 0), offset, 1, new byte[3 << 20]))
                .toList();
        List<Block> many = blocks(Collections.nCopies(SEGMENTS * Extent.MAX_RUNS + 50, 1));
        Bench bench = new Bench();
        bench.restart();
        bench.write(large);
        bench.world.await(bench.store.write(Block.join(many), many));
        assertThat(bench.countReadable(many.subList(many.size() - 100, many.size())))
                .isEqualTo(100);

        bench.world.runFor(Duration.ofSeconds(10));
        assertThat(bench.countReadable(large) + bench.countReadable(many)).isEqualTo(large.size() + many.size());
    }

    @Test
    void aRestartDoesNotScanClosedFiles() throws IOException {
        Bench bench = new Bench();
        bench.restart();
        bench.write(blocks(List.of(100_000)));
        bench.world.runFor(Duration.ofMillis(100));
        // The other file is the journal's next, which is still empty.
        for (String name : bench.disk.list()) {
            bench.overwrite(name, FileFrames.FIRST_AT, new byte[50_000]);
        }

        bench.restart();
        assertThat(bench.store.held(new SegmentId(0, 2, 5)).isEmpty()).isFalse();
        bench.world.runFor(Duration.ofSeconds(3));
        assertThat(bench.store.damaged(new SegmentId(0, 2, 5))).isEqualTo(OffsetSet.of(1L << 33, (1L << 33) + 2));
    }

    @Test
    void aFileOfALaterFormatIsRefusedAndLeftAlone() throws IOException {
        Bench bench = new Bench();
        byte[] header = Bytes.stamp(
                ByteBuffer.allocate(33).putInt(0).putInt(0x534C424B).putInt(3).array());
        bench.overwrite(DataFile.nameOf(1), 0, header);

        assertThatThrownBy(bench::restart).hasMessageContaining("has format 3");
        assertThat(bench.disk.usedBytes()).isEqualTo(header.length);
    }

    /** The files are a regrouped one, a closed journal and an open journal. They must never be written afresh. */
    private static Bench ofFormatOne() throws IOException {
        Bench bench = new Bench();
        for (String name : List.of("0b95f66d327e8d78.blocks", "3817edddf9257651.blocks", "c7061b1b93322ba9.blocks")) {
            try (InputStream stored =
                    new GZIPInputStream(StoredFormatTest.class.getResourceAsStream("format-1/" + name + ".gz"))) {
                bench.overwrite(name, 0, stored.readAllBytes());
            }
        }
        return bench;
    }

    @Test
    void filesOfFormatOneStillOpenAndAreScrubbedAndRewritten() throws IOException {
        Bench bench = ofFormatOne();
        for (int run = 0; run < 4; run++) {
            bench.restart();
            assertThat(bench.countReadable(blocks(Collections.nCopies(50, 3000))))
                    .isEqualTo(50);
            bench.store.releaseSalvaged();
            bench.world.runFor(Duration.ofSeconds(5L * run));
            assertThat(bench.store.figures()).containsEntry("damaged_files_found", 0L);
        }
        assertThat(bench.disk.list()).doesNotContain("c7061b1b93322ba9.blocks", "3817edddf9257651.blocks");
    }

    @Test
    void filesOfFormatOneLoseNoBlockWithTheirHeaders() throws IOException {
        Bench bench = ofFormatOne();
        for (String name : bench.disk.list()) {
            bench.overwrite(name, 0, new byte[FileFrames.FIRST_AT + FileFrames.HEADER_BYTES]);
        }
        bench.restart();
        assertThat(bench.countReadable(blocks(Collections.nCopies(50, 3000)))).isEqualTo(50);
    }
}
