package dev.shardlog.archive;

import static dev.shardlog.testkit.Pins.assertKept;

import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.testkit.Pins;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag(Pins.TAG)
class LayoutsTest {
    /** The rows within a patch are in the schema. */
    @Test
    void anObjectOfTheArchive() {
        assertKept(
                "archive.object",
                new ArchiveObject(5, 3, new Seen(9, 2), List.of(new Patch(9, 4, 77, new byte[] {1}))).encode());
    }
}
