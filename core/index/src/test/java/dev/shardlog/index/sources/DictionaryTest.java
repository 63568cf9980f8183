package dev.shardlog.index.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DictionaryTest {
    @Test
    void threadsThatEndLeaveTheirNativeMemoryToTheNext() throws Exception {
        Dictionary dictionary = new Dictionary("a solid oak lamp".getBytes(UTF_8));
        byte[] text = "a solid oak desk".getBytes(UTF_8);
        byte[] packed;
        try (ZstdCompressCtx compressor = dictionary.newCompressor()) {
            packed = compressor.compress(text);
        }
        int before = Dictionary.idleDecompressors();

        for (int worker = 0; worker < 50; worker++) {
            FutureTask<byte[]> read =
                    new FutureTask<>(() -> dictionary.decompress(packed, 0, packed.length, text.length));
            Thread.ofPlatform().start(read).join();
            assertThat(read.get()).isEqualTo(text);
        }

        assertThat(Dictionary.idleDecompressors()).isBetween(1, before + 1);
    }

    @Test
    void aBusyDictionaryGivesEveryThreadItsOwnTextOfAnyLength() {
        Random random = new Random(1);
        Dictionary trained = Dictionary.trainedOn(
                Stream.generate(() -> words(random, 500)).limit(500).toList());
        assertThat(trained.bytes()).isNotEmpty();
        int edge = Workspace.MOST_TEXT_BYTES;
        List<byte[]> texts = IntStream.concat(IntStream.of(1, edge - 1, edge, edge + 1), random.ints(60, 1, 2000))
                .mapToObj(length -> words(random, length))
                .toList();
        try (ZstdCompressCtx compressor = trained.newCompressor()) {
            List<byte[]> packed = texts.stream().map(compressor::compress).toList();

            IntStream.range(0, 20 * Dictionary.READS_PER_WORKSPACE).parallel().forEach(read -> {
                byte[] text = texts.get(read % texts.size());
                assertThat(unpack(trained, packed.get(read % texts.size()), text.length))
                        .isEqualTo(text);
            });

            for (int wrong : List.of(edge - 2, edge)) {
                assertThatThrownBy(() -> unpack(trained, packed.get(1), wrong))
                        .hasMessageContaining("not as long as it says");
            }
        }
    }

    private static byte[] unpack(Dictionary dictionary, byte[] packed, int length) {
        try {
            return dictionary.decompress(packed, 0, packed.length, length);
        } catch (IOException damaged) {
            throw new UncheckedIOException(damaged);
        }
    }

    private static byte[] words(Random random, int length) {
        StringBuilder words = new StringBuilder();
        while (words.length() < length) {
            words.append(Long.toString(new Random(random.nextInt(300)).nextLong(), 36));
        }
        return words.substring(0, length).getBytes(UTF_8);
    }
}
