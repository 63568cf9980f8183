package dev.shardlog.objectstore;

import static dev.shardlog.testkit.Pins.assertKept;

import dev.shardlog.testkit.Pins;
import dev.shardlog.testkit.SimDisk;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag(Pins.TAG)
class LayoutsTest {
    @Test
    void anObjectsFile() throws IOException {
        SimDisk disk = new SimDisk(new Random(1));
        ObjectFile.write(disk, "file", List.of(new KeyVersion("key", 5, 3, 6, 7, 1000)), new byte[] {1, 2, 3});
        assertKept("store.object", disk.peek(disk.list().getFirst()));
    }
}
