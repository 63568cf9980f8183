package dev.shardlog.index.files;

import static dev.shardlog.index.files.WriteBack.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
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

    /** Without that, nearly every indexer replays from a snapshot after a power loss. */
    @Test
    void aCheckpointsFilesSurviveAPowerLoss(@TempDir Path home) throws IOException {
        try (Recording syncs = new Recording();
                DiskFolder checkpointed = new DiskFolder(home.resolve("partition"))) {
            syncs.enable("jdk.FileForce").withoutThreshold();
            syncs.start();
            try (IndexOutput out = checkpointed.createOutput("segment", IOContext.DEFAULT)) {
                out.writeLong(1);
            }
            checkpointed.sync(List.of("segment"));
            syncs.stop();
            syncs.dump(home.resolve("syncs.jfr"));
        }
        assertThat(RecordingFile.readAllEvents(home.resolve("syncs.jfr")))
                .as("files that reached the disk")
                .anyMatch(sync -> sync.getString("path").endsWith("segment"));
    }
}
