package dev.shardlog.index.files;

import static dev.shardlog.index.files.SteadyOutput.SMALL_BYTES;
import static dev.shardlog.index.files.WriteBack.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBackTest {
    private static final int WRITE_BYTES = 100_001;
    private static final int LARGE_BYTES = SMALL_BYTES + 3 * PIECE_BYTES + 7;
    private static final Duration NEVER = Duration.ofDays(1);

    private final Map<String, Long> sent = new ConcurrentHashMap<>();
    private final Semaphore sentBytes = new Semaphore(0);

    private WriteBack counting(long mostBytes, Duration longest) {
        return new WriteBack(mostBytes, longest) {
            @Override
            void send(Path path, long from, long count) {
                String name = String.valueOf(path.getFileName());
                assertThat(from).isEqualTo(sent.getOrDefault(name, 0L));
                assertThat(count).isBetween(1L, (long) PIECE_BYTES);
                super.send(path, from, count);
                sent.put(name, from + count);
                sentBytes.release((int) count);
            }
        };
    }

    private void writeWithNoRoom(Path path, int length) throws IOException {
        byte[] bytes = new byte[length];
        new Random(1).nextBytes(bytes);
        try (SteadyOutput out = new SteadyOutput(path, counting(0, NEVER))) {
            for (int at = 0; at < length; at += WRITE_BYTES) {
                out.write(bytes, at, Math.min(WRITE_BYTES, length - at));
                assertThat(Files.size(path) - sentBytes.availablePermits()).isLessThanOrEqualTo(SMALL_BYTES);
            }
        }
        assertThat(Arrays.mismatch(Files.readAllBytes(path), bytes)).isEqualTo(-1);
    }

    private static void write(DiskFolder folder, String name, int length) throws IOException {
        try (IndexOutput out = folder.createOutput(name, IOContext.DEFAULT)) {
            out.writeBytes(new byte[length], length);
        }
    }

    @Test
    void aSmallFileNeverWaitsForTheDisk(@TempDir Path root) throws IOException {
        writeWithNoRoom(root.resolve("small"), SMALL_BYTES);
        assertThat(sent).isEmpty();
    }

    @Test
    void withNoRoomALargeFileGoesToTheDiskInPiecesAsItIsWritten(@TempDir Path root) throws IOException {
        writeWithNoRoom(root.resolve("large"), LARGE_BYTES);
        assertThat(sent).isEqualTo(Map.of("large", (long) LARGE_BYTES));
    }

    @Test
    void filesThatAreDeletedInTimeNeverReachTheDisk(@TempDir Path root) throws IOException {
        try (DiskFolder folder = new DiskFolder(root, counting(LARGE_BYTES, NEVER))) {
            for (int n = 0; n < 3; n++) {
                write(folder, "staged-" + n, LARGE_BYTES);
                folder.rename("staged-" + n, "large-" + n);
                folder.deleteFile("large-" + n);
            }
        }
        assertThat(sent).isEmpty();
    }

    @Test
    void theLargestFileMakesRoom(@TempDir Path root) throws IOException {
        int largest = LARGE_BYTES + 2 * PIECE_BYTES;
        try (DiskFolder folder = new DiskFolder(root, counting(2L * LARGE_BYTES + 2 * PIECE_BYTES, NEVER))) {
            write(folder, "first", LARGE_BYTES);
            write(folder, "staged", largest);
            folder.rename("staged", "largest");
            write(folder, "last", LARGE_BYTES);
        }
        assertThat(sent).isEqualTo(Map.of("largest", (long) SMALL_BYTES + 4 * PIECE_BYTES));
    }

    @Test
    void aFileThatLastsGoesToTheDiskByItself(@TempDir Path root) throws Exception {
        try (DiskFolder folder = new DiskFolder(root, counting(Long.MAX_VALUE, Duration.ZERO))) {
            write(folder, "large", LARGE_BYTES);
            sentBytes.acquire(LARGE_BYTES);
        }
        assertThat(sent).isEqualTo(Map.of("large", (long) LARGE_BYTES));
    }

    @Test
    void aFileThatHasTakenAnothersNameKeepsItsLength(@TempDir Path root) throws IOException {
        Path path = Files.write(root.resolve("other"), new byte[5]);
        counting(0, NEVER).add(path, 0, PIECE_BYTES);
        assertThat(Files.size(path)).isEqualTo(5);
    }
}
