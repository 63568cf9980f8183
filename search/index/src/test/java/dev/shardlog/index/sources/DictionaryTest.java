package dev.shardlog.index.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdCompressCtx;
import java.util.concurrent.FutureTask;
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
}
