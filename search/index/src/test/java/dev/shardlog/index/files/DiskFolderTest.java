package dev.shardlog.index.files;

import static dev.shardlog.index.files.SteadyOutput.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskFolderTest {
    private static final int LARGE_BYTES = 6 * PIECE_BYTES + 5;

    @Test
    void aLargeFileIsFreedInPieces(@TempDir Path root) throws IOException {
        Path path = Files.write(root.resolve("large"), new byte[LARGE_BYTES]);
        try (DiskFolder folder = new DiskFolder(root);
                FileChannel watched = FileChannel.open(path)) {
            DiskFolder.deleteUnread(new DeferringFolder(folder), "large");
            assertThat(folder.listAll()).isEmpty();
            assertThat(watched.size()).isEqualTo(PIECE_BYTES);
        }
    }

    @Test
    void aFileThatMayBeOpenStaysWhole(@TempDir Path root) throws IOException {
        Path path = Files.write(root.resolve("large"), new byte[LARGE_BYTES]);
        try (DiskFolder folder = new DiskFolder(root);
                FileChannel reader = FileChannel.open(path)) {
            folder.deleteFile("large");
            assertThat(reader.size()).isEqualTo(LARGE_BYTES);
        }
    }

    @Test
    void aFileWithAnotherNameStaysWhole(@TempDir Path root) throws IOException {
        Path other = Files.write(root.resolve("other"), new byte[LARGE_BYTES]);
        Files.createSymbolicLink(root.resolve("soft"), other);
        try (DiskFolder folder = new DiskFolder(root)) {
            DiskFolder.deleteUnread(folder, "soft");
            Files.createLink(root.resolve("hard"), other);
            DiskFolder.deleteUnread(folder, "hard");
            assertThat(folder.listAll()).containsExactly("other");
            assertThat(Files.size(other)).isEqualTo(LARGE_BYTES);
        }
    }
}
