package dev.shardlog.objectlog.catalog;

import static dev.shardlog.testkit.Pins.assertKept;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.testkit.Pins;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag(Pins.TAG)
class LayoutsTest {
    private static final SegmentId SEGMENT = new SegmentId(3, 2, 1);

    @Test
    void anObjectsTableAndAWatermark() {
        assertKept("objects.table", new Table(9, List.of(new Table.Run(SEGMENT, 4, 6, 3, 40))).allocateObject());
        assertKept("objects.watermark", new Watermark(32, 30, List.of(new Watermark.Span(SEGMENT, 0, 6))).encode());
    }
}
