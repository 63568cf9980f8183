package dev.shardlog.loglet;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class BlockTest {
    private static final SegmentId SEGMENT = new SegmentId(1, 2, 3);

    @Property(seed = "1")
    void aBlockSurvivesJoiningAndMoving(@ForAll byte[] payload, @ForAll @LongRange(max = 1L << 60) long offset) {
        Block block = Block.of(SEGMENT, 0, 7, payload);
        Block moved = Block.split(Block.join(List.of(block, block.movedTo(new SegmentId(4, 5, 6), offset))))
                .getLast();
        assertThat(moved.segment()).isEqualTo(new SegmentId(4, 5, 6));
        assertThat(moved.nextOffset()).isEqualTo(offset + 7);
        assertThat(moved.payload()).isEqualTo(ByteBuffer.wrap(payload));
    }

    @Test
    void everyFlippedBitAndEveryCutIsNoticed() {
        byte[] bytes = Block.join(List.of(Block.of(SEGMENT, 9, 1, new byte[40])));
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            byte[] damaged = bytes.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            assertThat(Block.parse(damaged, 0, damaged.length)).isNull();
            assertThat(Block.parse(bytes, 0, bit / 8)).isNull();
        }
    }
}
