package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderDiskTest {
    @TempDir
    Path folder;

    /** The system refuses to read a folder as a file, with an error that Java cannot tell from a bad sector's. */
    @Test
    void aReadThatFailsIsDamageAndNotFatal() throws IOException {
        try (Disk.File file = new FolderDisk(folder).new OpenFile("a", FileChannel.open(folder), 1)) {
            assertThatThrownBy(() -> file.read(8, ByteBuffer.allocate(1)))
                    .isInstanceOfSatisfying(
                            Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.UNKNOWN))
                    .hasMessageContaining("a is damaged near byte 8");
        }
    }

    @Test
    void aReadStopsAtTheEndOfTheFileWithAndWithoutThePageCache() throws IOException {
        byte[] contents = new byte[(3 << 20) + 5];
        new Random(1).nextBytes(contents);
        Disk disk = new FolderDisk(folder.resolve("new/folder"));
        disk.replace("b", contents);
        disk.replace("a", new byte[1]);
        disk.delete("absent");
        assertThat(disk.list()).containsExactly("a", "b");

        ByteBuffer heap = ByteBuffer.allocate(4 << 20);
        ByteBuffer aligned = ByteBuffer.allocateDirect(4 << 20).alignedSlice(Disk.DIRECT_ALIGNMENT);
        try (Disk.File buffered = disk.open("b");
                Disk.File direct = disk.openDirect("b")) {
            buffered.read(0, heap);
            direct.read(0, aligned);
        }
        assertThat(heap.flip()).isEqualTo(aligned.flip()).isEqualTo(ByteBuffer.wrap(contents));
    }
}
