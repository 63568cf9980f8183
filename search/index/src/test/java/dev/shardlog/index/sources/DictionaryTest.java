package dev.shardlog.index.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.shardlog.documents.writes.TokenTable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DictionaryTest {
    private static final String[] SYLLABLES =
            "an ber co di el for ga ka lo men or pre ste tu ver ü 机 \0 \0\0".split(" ");

    private final SplittableRandom random = new SplittableRandom(1);

    private byte[] prose(int syllables) {
        return random.ints(syllables, 0, SYLLABLES.length)
                .mapToObj(each -> SYLLABLES[each] + (random.nextInt(3) == 0 ? " " : ""))
                .collect(Collectors.joining())
                .getBytes(UTF_8);
    }

    private Dictionary ofProse() {
        List<byte[]> texts = Stream.generate(() -> prose(400)).limit(400).toList();
        return Dictionary.trainedOn(texts.subList(50, 400), texts.subList(0, 50));
    }

    private static byte[] pack(Dictionary dictionary, byte[] text) {
        try (Compressor compressor = dictionary.newCompressor()) {
            int length = compressor.pack(text);
            return Arrays.copyOf(compressor.packed(), length);
        }
    }

    @Test
    void anyTextComesBackByTheStoredTokens() throws IOException {
        Dictionary trained = ofProse();
        assertThat(TokenTable.isTable(trained.bytes())).isTrue();
        Dictionary stored = Dictionary.shared(trained.bytes().clone());

        for (int trial = 0; trial < 3000; trial++) {
            byte[] whole = prose(1 + random.nextInt(trial % 100 == 0 ? 20_000 : 60));
            byte[] text = Arrays.copyOf(whole, 1 + random.nextInt(whole.length));
            for (int noise = trial % 3 * random.nextInt(text.length); noise > 0; noise--) {
                text[random.nextInt(text.length)] = (byte) random.nextInt();
            }
            byte[] packed = pack(trained, text);
            byte[] record = new byte[2 + packed.length];
            System.arraycopy(packed, 0, record, 2, packed.length);

            assertThat(stored.decompress(record, 2, record.length, text.length)).isEqualTo(text);
            assertThat(packed.length).isLessThanOrEqualTo(text.length + 16);
        }
    }

    @Test
    void theSameSamplesGiveTheSameTokens() {
        List<byte[]> texts = Stream.generate(() -> prose(400)).limit(100).toList();

        assertThat(TokenTrainer.trainOn(texts).table().encode())
                .isEqualTo(TokenTrainer.trainOn(texts).table().encode());
    }

    @Test
    void aTextUnlikeTheSamplesIsLeftToZstd() {
        Dictionary dictionary = ofProse();
        byte[] usual = prose(400);

        assertThat(pack(dictionary, usual)).startsWith(Compressor.BY_TOKENS).hasSizeLessThan(usual.length / 2);
        assertThat(pack(dictionary, "0123456789".repeat(100).getBytes(UTF_8)))
                .startsWith(Compressor.BY_ZSTD)
                .hasSizeLessThan(50);
    }

    @Test
    void textsThatShareLongPassagesKeepADictionaryOfZstd() {
        String terms = new String(prose(400), UTF_8);
        List<byte[]> texts = Stream.generate(() -> (terms + random.nextInt()).getBytes(UTF_8))
                .limit(400)
                .toList();

        Dictionary dictionary = Dictionary.trainedOn(texts.subList(50, 400), texts.subList(0, 50));

        assertThat(TokenTable.isTable(dictionary.bytes())).isFalse();
        assertThat(dictionary.ratioOn(texts)).isLessThan(0.1);
    }

    @Test
    void whatIsCutShortIsRefused() {
        Dictionary dictionary = ofProse();
        byte[] text = prose(400);
        byte[] packed = pack(dictionary, text);
        byte[] table = dictionary.bytes();

        assertThatIOException().isThrownBy(() -> dictionary.decompress(packed, 0, packed.length - 3, text.length));
        assertThatIOException().isThrownBy(() -> Dictionary.shared(Arrays.copyOf(table, table.length - 1)));
    }

    @Test
    void threadsThatEndLeaveTheirNativeMemoryToTheNext() throws Exception {
        Dictionary dictionary = Dictionary.shared("a solid oak lamp".getBytes(UTF_8));
        byte[] text = "a solid oak desk".getBytes(UTF_8);
        byte[] packed = pack(dictionary, text);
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
