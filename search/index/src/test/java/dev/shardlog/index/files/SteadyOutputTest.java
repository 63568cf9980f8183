package dev.shardlog.index.files;

import static dev.shardlog.index.files.SteadyOutput.PIECE_BYTES;
import static dev.shardlog.index.files.SteadyOutput.SMALL_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SteadyOutputTest {
    private static final int WRITE_BYTES = 100_001;

    private long sent;

    private void write(Path path, int length) throws IOException {
        byte[] bytes = new byte[length];
        new Random(1).nextBytes(bytes);
        try (SteadyOutput out = new SteadyOutput(path) {
            @Override
            void send(long from, long count) throws IOException {
                assertThat(from).isEqualTo(sent);
                assertThat(count).isBetween(1L, (long) PIECE_BYTES);
                super.send(from, count);
                sent += count;
            }
        }) {
            for (int at = 0; at < length; at += WRITE_BYTES) {
                out.write(bytes, at, Math.min(WRITE_BYTES, length - at));
                assertThat(Files.size(path) - sent).isLessThanOrEqualTo(SMALL_BYTES);
            }
        }
        assertThat(Arrays.mismatch(Files.readAllBytes(path), bytes)).isEqualTo(-1);
    }

    @Test
    void aSmallFileNeverWaitsForTheDisk(@TempDir Path folder) throws IOException {
        write(folder.resolve("small"), SMALL_BYTES);
        assertThat(sent).isZero();
    }

    @Test
    void aLargeFileGoesToTheDiskInPiecesAsItIsWritten(@TempDir Path folder) throws IOException {
        int length = SMALL_BYTES + 3 * PIECE_BYTES + 7;
        write(folder.resolve("large"), length);
        assertThat(sent).isEqualTo(length);
    }
}
