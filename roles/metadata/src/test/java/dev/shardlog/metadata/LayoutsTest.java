package dev.shardlog.metadata;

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
    /** The rows within the frames are in the schema. */
    @Test
    void aMembersFile() throws IOException {
        SimDisk disk = new SimDisk(new Random(1));
        StoreFormat.write(
                disk.open("file"),
                new Image(3, Image.EMPTY.snapshot(), List.of(new Image.Entry(1, 2, Decision.NOTHING))));
        assertKept("metadata.file", disk.peek("file"));
    }
}
