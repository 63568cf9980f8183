package dev.shardlog.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Disk;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The file that the journal writes is read past the page cache only if it has old bytes ahead. */
final class OpenFileReadsTest {
    private final World world = new World(1);
    private final SimDisk real = new SimDisk(world.random());
    private final Set<SegmentId> dead = new HashSet<>();
    private int directOpens;
    private final Disk disk = (Disk) Proxy.newProxyInstance(
            Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (proxy, method, arguments) -> {
                directOpens += method.getName().equals("openDirect") ? 1 : 0;
                return method.invoke(real, arguments);
            });
    private final BlockStore store = world.await(BlockStore.open(
            world.start("broker", real), disk, StorageTuning.SMALL, dead::contains, () -> Duration.ofDays(1)));

    private Block write(int shard, int bytes) {
        Block block = Block.of(new SegmentId(shard, 1, 0), 0, 1, new byte[bytes]);
        world.await(store.write(Block.join(List.of(block)), List.of(block)));
        return block;
    }

    private boolean isReadDirectly(Block block) {
        int before = directOpens;
        assertThat(world.await(store.read(block.segment(), 0, 1, 1))).isEqualTo(Block.join(List.of(block)));
        return directOpens > before;
    }

    @Test
    void aGrowingFileIsReadThroughTheCache() {
        assertThat(isReadDirectly(write(0, 100))).isFalse();
    }

    @Test
    void aReusedFileIsReadPastIt() {
        int fileBytes = StorageTuning.SMALL.fileBytes();
        dead.add(write(0, fileBytes).segment());
        world.runFor(Duration.ofMillis(600));
        write(1, fileBytes);
        world.runFor(Duration.ofMillis(10));

        assertThat(isReadDirectly(write(2, 100))).isTrue();
    }
}
