package dev.shardlog.broker.store;

import static dev.shardlog.testkit.Pins.assertKept;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.testkit.Pins;
import dev.shardlog.testkit.SimDisk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag(Pins.TAG)
class LayoutsTest {
    @Test
    void aFrameOfBlocks() throws IOException {
        SimDisk disk = new SimDisk(new Random(1));
        byte[] blocks = Block.join(List.of(Block.of(new SegmentId(3, 2, 1), 4, 1, new byte[] {1, 2, 3})));
        FileFrames.write(new PageWriter(1 << 16), disk.open("file"), 77, FileFrames.FIRST_AT, List.of(blocks));
        assertKept(
                "broker.frame", Arrays.copyOfRange(disk.peek("file"), FileFrames.FIRST_AT, FileFrames.FIRST_AT + 128));
    }
}
