package dev.shardlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CompactCodecTest {
    sealed interface Tree {}

    @WireName("leaf")
    record Leaf() implements Tree {}

    @WireName("fork")
    record Fork(List<Tree> branches, @Nullable Tree spare) implements Tree {}

    @Compact
    record Everything(
            boolean truth,
            int small,
            long[] numbers,
            float single,
            double real,
            String text,
            byte[] bytes,
            Failure.Kind kind,
            Map<Integer, Long> counts,
            Tree tree) {}

    @Compact
    record Named(String name) {}

    @Compact
    record Titled(String title) {}

    private static Everything with(byte[] bytes, Tree tree) {
        return new Everything(
                true,
                Integer.MIN_VALUE,
                new long[] {0, -1, 63, 64, Long.MIN_VALUE, Long.MAX_VALUE},
                -0.0f,
                Double.NEGATIVE_INFINITY,
                "caf\u00e9 \uD83D\uDE00",
                bytes,
                Failure.Kind.GONE,
                Map.of(7, 1L),
                tree);
    }

    @Test
    void whatIsWrittenIsReadBackAtEverySize() {
        for (int size = 0; size < 2500; size++) {
            byte[] bytes = new byte[size];
            new Random(size).nextBytes(bytes);
            Everything value = with(bytes, new Fork(List.of(new Leaf(), new Fork(List.of(), null)), new Leaf()));
            assertThat(Wire.decode(Wire.encode(value), Everything.class))
                    .usingRecursiveComparison()
                    .isEqualTo(value);
        }
    }

    @Test
    void halfOfASurrogatePairBecomesWhatAnIndexHolds() {
        assertThat(Wire.decode(Wire.encode(new Named("a\uD83Db")), Named.class)).isEqualTo(new Named("a\uFFFDb"));
    }

    @Test
    void otherFieldsAreRefusedAndNotMisread() {
        assertThatThrownBy(() -> Wire.decode(Wire.encode(new Named("a")), Titled.class))
                .hasMessageContaining("another release");
    }

    @Test
    void aMessageOfTheWrongLengthIsInvalid() {
        byte[] whole = Wire.encode(with(new byte[9], new Fork(List.of(new Leaf()), null)));
        for (int length = 0; length < whole.length + 3; length++) {
            byte[] other = Arrays.copyOf(whole, length);
            if (length != whole.length) {
                assertThatThrownBy(() -> Wire.decode(other, Everything.class))
                        .isInstanceOfSatisfying(
                                Failure.class,
                                failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.INVALID));
            }
        }
    }

    @Test
    void nestingIsBounded() {
        Tree tree = new Leaf();
        for (int level = 0; level < Codecs.DEPTH; level++) {
            tree = new Fork(List.of(), tree);
        }
        byte[] deep = Wire.encode(with(new byte[0], tree));
        assertThatThrownBy(() -> Wire.decode(deep, Everything.class)).hasMessageContaining("nested too deeply");
    }

    @Test
    void nestedListsThatEachClaimTheWholeMessageDoNotFillTheHeap() {
        byte[] sound = Wire.encode(with(new byte[0], new Leaf()));
        byte[] forkOfFourMillion = {0, (byte) 0x80, (byte) 0x80, (byte) 0x80, 4};
        ByteBuffer message = ByteBuffer.allocate(5 << 20).put(sound, 0, sound.length - 1);
        for (int level = 0; level < Codecs.DEPTH; level++) {
            message.put(forkOfFourMillion);
        }
        assertThatThrownBy(() -> Wire.decode(message.array(), Everything.class))
                .hasMessageContaining("nested too deeply");
    }
}
