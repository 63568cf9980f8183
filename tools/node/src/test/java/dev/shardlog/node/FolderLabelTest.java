package dev.shardlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.StorageFault;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FolderLabelTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final SimDisk disk = new SimDisk(random);

    private FolderLabel labelOf(String node) {
        return new FolderLabel(disk, "data", "c1", node);
    }

    private void assertServesOnlyTheFirstBroker() throws IOException {
        assertThatThrownBy(labelOf("broker-2")::claim).hasMessageContaining("belongs to 'shardlog 2 c1 broker-1'");
        labelOf("broker-1").claim();
        assertThat(disk.peek("owner")).isEqualTo(disk.peek("owner.copy"));
    }

    @ParameterizedTest
    @EnumSource
    void eitherCopyMendsTheOther(StorageFault fault) throws IOException {
        labelOf("broker-1").claim();
        byte[] sound = disk.peek("owner");
        for (int round = 0; round < 100; round++) {
            fault.strike(disk, random);
            assertServesOnlyTheFirstBroker();
            assertThat(disk.peek("owner")).isEqualTo(sound);
        }
    }

    @Test
    void aFolderWhoseCopiesAreBothBadIsCalledDamaged() throws IOException {
        labelOf("broker-1").claim();
        List.of("owner", "owner.copy").forEach(name -> disk.flipBit(name, 12));
        assertThatThrownBy(labelOf("broker-1")::claim)
                .hasMessageContainingAll("damaged", "delete its files")
                .hasMessageNotContaining("belongs to");
    }

    @Test
    void aLabelIsFoundAfterBothCopiesHaveSwappedNamesWithOtherFiles() throws IOException {
        labelOf("broker-1").claim();
        disk.replace("seen-version", new byte[36]);
        disk.replace("seen-ends", new byte[12]);
        disk.swapFiles("owner", "seen-version");
        disk.swapFiles("owner.copy", "seen-ends");

        assertThatThrownBy(labelOf("broker-2")::claim).hasMessageContaining("another node's");
        labelOf("broker-1").claim();
        assertServesOnlyTheFirstBroker();
    }

    @Test
    void aRunningNodeMendsBothCopies() throws IOException {
        labelOf("broker-1").claim();
        List.of("owner", "owner.copy").forEach(name -> disk.makeUnreadable(name, 0));
        labelOf("broker-1").mend();
        assertServesOnlyTheFirstBroker();
    }

    @Test
    void aFolderOfFormatOneIsLabelledSoThatEarlierReleasesRefuseIt() throws IOException {
        byte[] line = "shardlog 1 c1 broker-1".getBytes(UTF_8);
        String label = "%s\ncrc32c %08x\n".formatted(new String(line, UTF_8), Bytes.crc32c(line, 0, line.length));
        disk.replace("owner", label.getBytes(UTF_8));
        disk.replace("owner.copy", label.getBytes(UTF_8));
        assertThatThrownBy(labelOf("broker-2")::claim).hasMessageContaining("belongs to 'shardlog 1 c1 broker-1'");
        labelOf("broker-1").claim();
        assertServesOnlyTheFirstBroker();
    }

    @Test
    void aLabelOfAnEarlierReleaseGainsAChecksum() throws IOException {
        disk.replace("owner", "shardlog 1 c1 broker-1\n".getBytes(UTF_8));
        assertThatThrownBy(labelOf("broker-2")::claim).hasMessageContaining("reads 'shardlog 1 c1 broker-1'");
        labelOf("broker-1").claim();
        assertServesOnlyTheFirstBroker();
    }
}
