package dev.shardlog.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.host.EventLoop;
import dev.shardlog.host.FolderDisk;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Disk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The simulated disk does not mind alignment, and a real one does. */
class RealDiskTest {
    private static final SegmentId SEGMENT = new SegmentId(1, 1, 1);

    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();

    @Test
    @Timeout(60)
    void blocksOfOddSizesSurviveRollingRestartingAndRegrouping(@TempDir Path folder) throws Exception {
        List<Block> blocks = IntStream.range(0, 40)
                .mapToObj(offset -> Block.of(SEGMENT, offset, 1, new byte[offset * 333]))
                .toList();
        FolderDisk disk = new FolderDisk(folder);
        try (EventLoop loop = new EventLoop("first", fatal::add)) {
            BlockStore store = open(loop, disk);
            for (Block block : blocks) {
                loop.call(() -> store.write(Block.join(List.of(block)), List.of(block)))
                        .get();
            }
            assertThat(readAll(loop, store)).isEqualTo(Block.join(blocks));
        }
        List<String> journals = disk.list();
        try (EventLoop loop = new EventLoop("second", fatal::add)) {
            BlockStore store = open(loop, disk);
            while (!Collections.disjoint(disk.list(), journals) && fatal.isEmpty()) {
                assertThat(readAll(loop, store)).isEqualTo(Block.join(blocks));
                Thread.sleep(50);
            }
            assertThat(readAll(loop, store)).isEqualTo(Block.join(blocks));
            assertThat(loop.call(store::figures)).containsEntry("damaged_files_found", 0L);
        }
        assertThat(fatal).isEmpty();
    }

    private static BlockStore open(EventLoop loop, Disk disk) throws Exception {
        return loop.call(() ->
                        BlockStore.open(loop, disk, StorageTuning.SMALL, segment -> false, () -> Duration.ofDays(1)))
                .get();
    }

    private static byte[] readAll(EventLoop loop, BlockStore store) throws Exception {
        return loop.call(() -> store.read(SEGMENT, 0, 40, 1 << 20)).get();
    }
}
