package dev.shardlog.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that comes back from a power loss without its key or its secrets cannot start. */
class SyncedFilesTest {
    @Test
    void keysCertificatesAndTheirFoldersAreSynced(@TempDir Path dir) throws IOException {
        Path authority = dir.resolve("authority");
        Path tls = dir.resolve("node/tls");
        Path events = dir.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            Authority.create(authority).issue(List.of("localhost"), Authority.NODE_LIFE, tls);
            recording.dump(events);
        }
        List<Path> synced = RecordingFile.readAllEvents(events).stream()
                .map(event -> Path.of(event.getString("path")))
                .filter(path -> path.startsWith(dir))
                .toList();

        assertThat(synced).contains(dir, authority, tls.getParent(), tls);
        assertThat(synced)
                .filteredOn(path -> path.getParent().equals(authority))
                .hasSize(2);
        assertThat(synced).filteredOn(path -> path.getParent().equals(tls)).hasSize(3);
        assertThat(synced).endsWith(tls);
    }
}
