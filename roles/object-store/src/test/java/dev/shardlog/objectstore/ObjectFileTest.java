package dev.shardlog.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.SimDisk;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ObjectFileTest {
    /** A file of format 1. Every later release must read it. */
    private static final byte[] FORMAT_1 = HexFormat.of().parseHex("""
            534c4f42122ce5f70000006c00000001bf67656e747269657381bf636b657967632f6c6f672f316776657273696f6e07
            6473697a650568636865636b73756d3a658e44b36e6d6f6469666965644d696c6c69731b000001a3185c5000ff6e6368
            756e6b436865636b73756d73813a658e44b367686f72697a6f6e03ff68656c6c6f
            """.replace("\n", ""));

    private static final KeyVersion ENTRY = new KeyVersion("c/log/1", 7, 5, 0x9a71bb4c, 0, 1_800_000_000_000L);

    private final SimDisk disk = new SimDisk(new Random(1));

    @Test
    void format1IsStillRead() throws IOException {
        disk.replace("file", FORMAT_1);
        ObjectFile file = ObjectFile.open(disk, "file");
        assertThat(file.header().entries()).isEqualTo(List.of(ENTRY));
        assertThat(file.header().horizon()).isEqualTo(3);
        assertThat(new String(file.read(disk, 1, 3), UTF_8)).isEqualTo("ell");
    }

    @Test
    void damageToAnyByteAndAnyTruncationIsNoticed() throws IOException {
        ObjectFile file = ObjectFile.write(disk, "file", List.of(ENTRY), "hello".getBytes(UTF_8));
        int size = file.bodyAt() + file.bodyBytes();
        for (int at = 0; at < size; at++) {
            assertThat(file.isSound(disk)).isTrue();
            disk.flipBit("file", at);
            assertThat(file.isSound(disk)).isFalse();
            disk.flipBit("file", at);
        }
        for (int left = size - 1; left >= 0; left--) {
            disk.open("file").truncate(left);
            assertThat(file.isSound(disk)).isFalse();
        }
    }
}
