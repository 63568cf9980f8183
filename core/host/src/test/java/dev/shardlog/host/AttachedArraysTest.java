package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Wire;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

@SuppressWarnings("ArrayRecordComponent") // Messages carry their bulk data so.
final class AttachedArraysTest {
    record Older(byte[] blocks) {}

    record Newer(byte[] added, byte[] blocks) {}

    @Compact
    record Three(byte[] first, byte[] small, byte[] last) {}

    private static byte[] filled(int length, int value) {
        byte[] array = new byte[length];
        Arrays.fill(array, (byte) value);
        return array;
    }

    @Test
    void aNodeThatSkipsANewerVersionsLargeArrayStillGetsTheOnesItKnows() {
        Newer sent = new Newer(filled(9000, 1), filled(5000, 2));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        List<byte[]> arrays = Wire.encode(sent, Levels.OWN.highest(), out);
        assertThat(arrays).hasSize(2);
        int length = out.size();
        arrays.forEach(out::writeBytes);

        Older received = (Older) Wire.decode(out.toByteArray(), 0, length, out.size() - length, Older.class);

        assertThat(Arrays.mismatch(received.blocks(), sent.blocks())).isEqualTo(-1);
    }

    @Test
    void aCompactMessageTakesExactlyTheLargeArraysThatFollowIt() {
        Three sent = new Three(filled(90_000, 1), filled(50, 2), filled(70_000, 3));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        List<byte[]> arrays = Wire.encode(sent, Levels.OWN.highest(), out);
        assertThat(arrays).hasSize(2);
        int length = out.size();
        arrays.forEach(out::writeBytes);
        out.write(0);
        byte[] frame = out.toByteArray();

        assertThat(Wire.decode(frame, 0, length, 160_000, Three.class))
                .usingRecursiveComparison()
                .isEqualTo(sent);
        for (int wrong : new int[] {0, 159_999, 160_001}) {
            assertThatThrownBy(() -> Wire.decode(frame, 0, length, wrong, Three.class))
                    .hasMessageContaining("malformed");
        }
    }
}
