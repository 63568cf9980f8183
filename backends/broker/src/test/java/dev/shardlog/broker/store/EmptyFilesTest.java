package dev.shardlog.broker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shardlog.runtime.Disk;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A large file is freed in steps, and the power may fail after any of them. */
class EmptyFilesTest {
    private static final long ID = 7;
    private static final int IO_BYTES = 1 << 20;
    private static final int MEBIBYTES = 13;

    @Test
    void theNextStartFindsAllOfTheFileOrNoneOfIt() throws IOException {
        int interrupted = 0;
        for (int trial = 0; trial < 48; trial++) {
            SimDisk disk = new SimDisk(new SplittableRandom(trial));
            int framesEnd = writeLargeFile(disk);
            disk.losePowerAfter(trial % 6);
            Identity identity = new Identity(DataFile.nameOf(ID), ID, false);
            interrupted += catchThrowable(() -> new EmptyFiles(disk).free(identity)) == null ? 0 : 1;

            World world = new World(trial);
            List<Startup.Found> found =
                    world.await(Startup.load(world.start("broker"), disk, new EmptyFiles(disk), IO_BYTES));

            assertThat(found).as("trial %d", trial).allSatisfy(file -> {
                assertThat(file.scan()).isNull();
                assertThat(file.index().framesEnd()).isIn(framesEnd, FileFrames.FIRST_AT);
            });
        }
        assertThat(interrupted).isEqualTo(48);
    }

    private static int writeLargeFile(Disk disk) throws IOException {
        PageWriter out = new PageWriter(IO_BYTES);
        int end = FileFrames.FIRST_AT + MEBIBYTES * IO_BYTES;
        try (Disk.File file = disk.open(DataFile.nameOf(ID))) {
            FileIndex.begin(out, file, ID);
            new FileIndex(ID, end, false, List.of()).write(out, file);
            file.write(FileFrames.FIRST_AT, ByteBuffer.allocate(MEBIBYTES * IO_BYTES));
            file.sync();
        }
        disk.syncFolder();
        return end;
    }
}
