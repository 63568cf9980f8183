package dev.shardlog.node.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.host.FolderDisk;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FragileDiskTest {
    private static final int SEEDS = 40;

    @Test
    void aPowerLossKeepsWhatWasSyncedAndDamagesTheRest(@TempDir Path root) throws IOException {
        Set<String> outcomes = new TreeSet<>();
        for (int seed = 0; seed < SEEDS; seed++) {
            Path folder = root.resolve("disk-" + seed);
            FragileDisk disk = new FragileDisk(new FolderDisk(folder), folder, new SplittableRandom(seed), () -> true);
            disk.replace("vote", filled(8, 1));
            try (Disk.File log = disk.open("log");
                    Disk.File draft = disk.open("draft")) {
                log.write(0, ByteBuffer.wrap(filled(4096, 1)));
                log.sync();
                draft.write(0, ByteBuffer.wrap(filled(8, 2)));
                draft.sync();
                disk.syncFolder();
                log.write(2048, ByteBuffer.wrap(filled(4096, 2)));
            }
            disk.rename("draft", "vote");

            disk.losePower();

            byte[] log = Files.readAllBytes(folder.resolve("log"));
            assertThat(Arrays.copyOf(log, 2048)).isEqualTo(filled(2048, 1));
            byte[] overwritten = Arrays.copyOfRange(log, 2048, 4096);
            outcomes.add(
                    Arrays.equals(overwritten, filled(2048, 1))
                            ? "lost"
                            : Arrays.equals(overwritten, filled(2048, 2)) ? "kept" : "torn");
            outcomes.add("size " + log.length);
            outcomes.add("vote " + Files.readAllBytes(folder.resolve("vote"))[0]);
        }
        assertThat(outcomes).containsExactly("kept", "lost", "size 4096", "size 6144", "torn", "vote 1", "vote 2");
    }

    private static byte[] filled(int length, int value) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) value);
        return bytes;
    }
}
