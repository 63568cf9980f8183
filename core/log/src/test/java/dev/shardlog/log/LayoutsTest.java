package dev.shardlog.log;

import static dev.shardlog.testkit.Pins.assertKept;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Wire;
import dev.shardlog.testkit.Pins;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag(Pins.TAG)
class LayoutsTest {
    private static final Placement PLACE = new Placement(List.of(new Placement.Holder("broker-1", 7)));
    private static final Segment ENDED =
            new Segment(new SegmentId(3, 2, 0), null, "brokers", PLACE, 0, true, new Segment.End(40, 1000, 512));
    private static final Segment OPEN = Segment.open(new SegmentId(3, 2, 1), "objects", PLACE, 39);
    private static final List<Write> WRITES =
            List.of(Write.upsert("shop", "a", "{}"), Write.add("shop", "b", "{\"n\":1}"), Write.delete("shop", "c"));

    private static Entry numbered(Entry entry) {
        entry.number(new ProducerId(100, 1), 5, 2);
        return entry;
    }

    @Test
    void entriesInABatchInABlock() {
        List<Entry> entries = List.of(
                numbered(Entry.of(3, WRITES)),
                numbered(Entry.partOfRequest(3, WRITES)),
                numbered(Entry.partOfNamedRequest(3, WRITES, 9)));
        byte[] batch = Batch.encode(6, new Now(2000, 2000, 0), 1500, 11, new byte[0], new byte[] {1, 2}, entries);
        Block block = Block.frame(OPEN.id(), 4, 9, batch);
        ByteBuffer out = ByteBuffer.allocate(block.size());
        block.copyTo(out);
        assertKept("log.block", out.array());
    }

    @Test
    void whatTiesSegmentsTogether() {
        assertKept(
                "log.origin",
                Origin.of(OPEN, ENDED, 38, new Origin.Epoch(0, 1, 0)).encode());
        assertKept("log.roll-note", RollNote.encode(OPEN, true));
        assertKept("log.chain", Wire.encode(new Chain(2, 0, List.of(ENDED, OPEN))));
    }

    @Test
    void aCheckpointOfProducers() {
        ProducerTable table = new ProducerTable(LogTuning.DEFAULT);
        table.add(numbered(Entry.of(3, WRITES)), 0, 1000, 1000).released();
        assertKept("log.checkpoint", table.checkpoint(3));
    }
}
