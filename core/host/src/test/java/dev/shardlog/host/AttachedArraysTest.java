package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Wire;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

@SuppressWarnings("ArrayRecordComponent") // Messages carry their bulk data so.
final class AttachedArraysTest {
    record Older(byte[] blocks) {}

    record Newer(byte[] added, byte[] blocks) {}

    private static byte[] filled(int length, int value) {
        byte[] array = new byte[length];
        Arrays.fill(array, (byte) value);
        return array;
    }

    @Test
    void aNodeThatSkipsANewerVersionsLargeArrayStillGetsTheOnesItKnows() {
        Newer sent = new Newer(filled(9000, 1), filled(5000, 2));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        List<byte[]> arrays = Wire.encode(sent, out);
        assertThat(arrays).hasSize(2);
        int length = out.size();
        arrays.forEach(out::writeBytes);

        Older received = (Older) Wire.decode(out.toByteArray(), 0, length, out.size() - length, Older.class);

        assertThat(Arrays.mismatch(received.blocks(), sent.blocks())).isEqualTo(-1);
    }
}
